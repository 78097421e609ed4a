# `roster approve` denied a confirmed proposal while the stored ones were unreadable

Status: fixed

**Found by** a model-run tester of the fix for [the list of proposals](bug-unreadable-proposals-listed-as-none.md).

**Symptom.** All full nodes started during a read error. An approval got 400 "no pending proposal has digest", and the command exited with 2.

**Cause.** `Node.Approve` did not check for a retained file.

**Fix.** While the file is retained, an unknown digest gives 503 `unavailable`, and the command exits with 1. Cost: so does a mistyped digest.

**Test.** `TestUnreadableProposalsAreNotListedAsNone` fails without the fix.
