# A node that could not read its proposals answered that there are none

Status: fixed

**Found by** a model-run tester of read errors.

**Symptom.** All full nodes started during a read error. Until it had ended, `GET /v1/proposals` of a current node answered `[]`, although the node had confirmed a proposal.

**Cause.** The node [retains the unreadable file](bug-read-error-replaces-small-files.md) and starts with an empty pool. The list did not check for that file.

**Fix.** While the file is retained, an empty list is 503 `unavailable`, and the message names the file. `model rollback` then proposes, which also approves a pending rollback.

**Cost.** After a permanent bad sector the answer stays 503 whenever nothing is pending, until the operator deletes the file. So that votes remain possible, known proposals are listed in any case; that list and the status's counts can lack those that no peer resends.

**Test.** `TestUnreadableProposalsAreNotListedAsNone` fails without the fix.
