# A node that had just returned advised publishing at the deadline

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** After a pause across a round's end, the first current status had `seconds_to_publish` equal to `seconds_to_deadline`. `jinhollow train` trained until then, and got 409 `late`.

**Cause.** The lead came from the round's data plane, which opens only once the signer has registered. The trainer read the advice once.

**Fix.** Until the data plane opens, the node computes the lead from its stored measurements and the declared link rate. The trainer reads the advice every 0.5 s, and follows it if it becomes earlier.
The tester's case then has a lead of 2.7 s, and the update is accepted.

**Cost.** Two status requests per second while `jinhollow train` runs its steps.

**Tests.** `TestPublishLeadDoesNotWaitForTheRegistration` and `TestTrainerFollowsAdviceThatBecomesEarlier`.
