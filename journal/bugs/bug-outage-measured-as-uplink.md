# An outage during an upload is measured as the uplink's rate

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** Unlimited links stalled for 25 s while a lab's chunks were in flight. Its next advice was 60.7 s before the deadline instead of 2.7 s, at a period of 120 s. No update was lost.
Frozen receivers had the same effect, and once caused a false `upload_problem`.

**Cause.** `measureUpload` counts all time with an unacknowledged chunk, also if the link or the receiver is silent.

**Failed attempt.** Counting a gap of over 6 s between acknowledgements as one `ChunkTimeout` passes the test. But parallel chunks on a slow uplink are acknowledged together, after such gaps too.
In a unit test an upload of 16 s then got a lead of 4.5 s instead of 37.8 s, which would lose updates. The meter needs the transport's progress in bytes to tell the cases apart.
That was not built: [faulty receivers and relays set that signal](bug-retries-delay-slow-upload.md), and a rate that is too high loses updates, while one that is too low costs only training time.

**Reverted fix.** A complete upload kept the previous rate once if a gap between acknowledgements exceeded the whole upload time at that rate by 12 s.
A model-run tester then lowered an uplink from 4 to 0.19 or 0.35 Mbit/s for good. The next update, published as advised, was rejected after its 202 in 4 of 4 runs, against 0 of 3 without the rule.

**Partial fix.** Chunks are parallel only across receivers. On one connection they are serial, so all but one message per receiver were sent after the gap, whatever its cause.
Their rate counts if it is higher, up to the previous rate, or 20 Mbit/s for a first upload. On real processes with 10M parameters, the lead after the outage is 2.7 s instead of 60.7 s.
The uplinks that fell to 0.19 and 0.35 Mbit/s lose no update, in one run each.

**Fix.** The meter is deleted. The advice takes an upload's duration, in which the longest pause counts as 1.5 s. With small segments a slow uplink has many pauses, so it loses little by that.

**Tests.** `TestOutageIsNoUploadTime` and `TestPausesOfASlowerUplinkAreUploadTime`.
