# Stalled links delay an upload's second attempt until the update is rejected

Status: fixed

**Found by** a model-run tester of dispersal, on real processes.

**How it showed.** A lab with 4 Mbit/s published 4M parameters 3 s earlier than advised, at a period of 30 s. After 0.5 s its links to over half of the full nodes stalled.
The update was `rejected` after its 202 in 6 of 6 runs, although the other links worked.

**Cause.** An unreleased partial fix of [premature attempts](bug-retries-delay-slow-upload.md) attributed more than f waiting receivers to a slow uplink, and waited four times as long as expected.
A correct receiver also waits if its link has stalled. The uplink was idle while the holders' delivery timeout expired.

**Fix.** The rule is deleted. The same runs lose 0 of 6 updates.

**Cost.** The rule had lowered a light lab's lost updates from 59 to 41 in 144 simulated rounds at 1 Mbit/s, a twentieth of the slowest supported uplink.

**Test.** `TestStalledLinksDelayTheSecondAttemptByTheExpectedUploadTime`.
