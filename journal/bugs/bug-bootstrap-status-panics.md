# Status requests panic with `bootstrap_file`

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** Every status request of a node that could not reach a full node of its bootstrap roster ended in a panic of the handler.

**Cause.** The transport dialed by the bootstrap config, and the status indexed the chain's config with those participants.

**Fix.** The status names peers by the config with which the node dials. It has no cost.

**Test.** `TestStatusNamesUnreachableNodesOfTheBootstrapRoster`.
