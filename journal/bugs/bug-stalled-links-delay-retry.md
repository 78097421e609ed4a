# Stalled links delay an upload's second attempt until the update is rejected

Status: fixed

**Found by** a model-run tester of dispersal, on real processes.

**How it showed.** A lab with 4 Mbit/s published 4M parameters 3 s earlier than advised, at a period of 30 s. After 0.5 s its links to over half of the full nodes stalled.
The update was `rejected` after its 202 in 6 of 6 runs, although the other links worked.

**Cause.** An unreleased partial fix of [premature attempts](bug-retries-delay-slow-upload.md) attributed more than f waiting receivers to a slow uplink, and waited four times as long as expected.
A correct receiver also waits if its link has stalled. The uplink was idle while the holders' delivery timeout expired.

**Fix.** The rule is deleted. The same runs lose 0 of 6 updates.

**Cost.** At 1 Mbit/s, a twentieth of the slowest supported uplink, a lab loses its update in 15 of 24 simulated rounds instead of 7. At 2, 3 and 5 Mbit/s it loses none in 72, as before.
Those rounds have 4M parameters, 10 or 16 full nodes and a period of 40 s. A real full node with 2 Mbit/s, one of 10, lost none in 8 rounds of 30 s.

**Test.** `TestStalledLinksDelayTheSecondAttemptByTheExpectedUploadTime`.
