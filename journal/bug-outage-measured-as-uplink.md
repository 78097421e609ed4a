# An outage during an upload is measured as the uplink's rate

Status: open

**Found by** a model-run tester of the core, on real processes.

**How it showed.** Unlimited links stalled for 25 s while a lab's chunks were in flight. Its next advice was 60.7 s before the deadline instead of 2.7 s, at a period of 120 s. No update was lost.
Frozen receivers had the same effect, and once caused a false `upload_problem`.

**Cause.** `measureUpload` counts all time with an unacknowledged chunk, also if the link or the receiver is silent.

**Failed attempt.** Counting a gap of over 6 s between acknowledgements as one `ChunkTimeout` passes the test. But parallel chunks on a slow uplink are acknowledged together, after such gaps too.
In a unit test an upload of 16 s then got a lead of 4.5 s instead of 37.8 s, which would lose updates. The meter needs the transport's progress in bytes to tell the cases apart.

**Partial fix.** A complete upload keeps the previous rate if a gap between acknowledgements exceeded the whole upload time at that rate by 12 s. The second such upload in a row counts.
So the advice for an uplink that really has become that much slower follows one round later.

A lab's first upload has no previous rate, and still counts. Discarding it would leave a lab below a sixth of the slowest supported rate with too short a lead for one more round. Shorter gaps count too.

**Tests.** `TestOnlyTheSecondConsecutiveOutageLowersAMeasuredUplinkRate` passes. `TestOutageDuringUploadDoesNotLowerTheUplinkRate`, with a first upload, is expected to fail.
