# The config digest of an ended run verifies no document

Status: fixed

**Found by** a model-run tester, by reading.

**Symptom.** `verify --config-digest` refused every document with the digest that `roster show` printed.

**Cause.** No round has the config that ends the run. Accepting the round that agrees on a config would admit a former quorum's forgery of that round.

**Fix.** For an ended run, `roster show` prints the digest of the last round's config. `--json` keeps that in force.

**Test.** The end of `successor_of_moved_nodes.txtar`.
