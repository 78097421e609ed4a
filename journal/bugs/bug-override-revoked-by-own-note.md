# A forced node stopped signing without a message

Status: fixed

**Found by** a model-run tester of upgrades and recovery procedures.

**Symptom.** With several stripes and fast links, a round stayed without a model after `--force-signing`.

**Cause.** A note of the lost disk that arrived after the node had begun to sign revoked its key for the round.

**Fix.** Notes are no evidence, so the override adopts them at any time. A late own event still revokes the key, and `not_signing_reason` now says so.

**Test.** `TestOverrideAdoptsOwnNotesAfterSigningHasBegun`.
