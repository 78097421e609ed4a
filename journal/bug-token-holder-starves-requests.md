# A client with a token can starve other requests

Status: open

**Found by** a model-run check of the API's limits.

**Symptom.** A client that keeps opening requests and lets them stall takes every slot that becomes free, and the trainer's request gets none.

**Cause.** A queue serves its newest request first, so that a backlog of stalled ones delays nobody.

**Attempts.** Requests with the read token now queue behind all others, which keeps dashboards and browsers from taking the trainer's slots. The server cannot
tell a flood with the training or voting token from the trainer. Serving the oldest first [was rejected before](api-limits.md), because a backlog then
delays everybody. A flood from the trainer's own host can also close its connection while it waits.

**Test.** `TestFloodWithTheReadTokenDoesNotStarveTheTrainer`, and `TestFloodWithTheTrainingTokenDoesNotStarveTheTrainer`, which is expected to fail.
