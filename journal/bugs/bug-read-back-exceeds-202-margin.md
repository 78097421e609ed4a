# A light lab's 202 leaves no time for the read-back

Status: fixed

**Found by** a model-run tester of the core, on real processes and kernel TCP.

**How it showed.** With 22 full nodes and round trips of 288 ms, the 6 or 7 neighbours of a light lab were frozen. It published 1.42 to 1.55 s before the deadline, got 202 at once, and was `missing` in 8 of 12 rounds.

**Cause.** The margin of a 202, 1.22 s there, covered a header on an existing link. The read-back began after a quarter of the time left, and a request on a new connection arrives after 3.5 round trips.

**Fix.** If a node has sent its header to at most f full nodes, and three quarters of the time left are less than 3.5 of the longest round trips plus S, only the certified table confirms the update.
The node sends the same messages as before, or fewer. In 10 rounds of the same case, at 1.45 to 2.6 s, all 8 updates with a 202 were accepted. Two at 1.45 and 1.55 s were `missing`, and got 409.

**Failed attempts.** Starting the read-back earlier, or collecting a quorum's receipts in that window, added calls just before the deadline. Each made `TestConfirmedUpdatesAreTimelyOnSaturatedCPUs` lose
an update as [`missing`](bug-headers-late-on-saturated-hosts.md).

**Cost.** From 10 full nodes on, a light node holds its response until the decision if it signs under 2.3 s before the deadline, instead of 1.2 s. At 600 full nodes it is 3.07 s instead of 2.95 s.
At periods of about 10 s or less that includes an update at the advised time.

**Tests.** `TestLightLabWithoutTimeForTheReadBackIsConfirmedByTheTable` and `TestConfirmationLeavesTimeForTheReadBack`.
