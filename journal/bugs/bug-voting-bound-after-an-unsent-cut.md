# The vote exceeds its 12 s if the first node to cut stops before it sends the cut

Status: fixed

The fault was in the check. The nodes are unchanged, and such a round still takes up to 20 s from its deadline.

- **Found by:** fault plan seeds 7101720 and 7102174, of 3,300 new seeds.
- **How it showed:** In seed 7101720 the first of 4 full nodes to cut stopped for good at its cut. The others cut 17.2 s later, and had the certificate within 21 ms. Promise 4 held, with 17.2 of 60 s.
- **Cause:** The check counted `timing.VotingBound` from a cut that no other node ever received. The others still awaited an update that about half of the nodes refuse, without the verdict of the stopped node.
- **Why no node can meet that check:** The others receive the same messages if that node has not cut, and is slow to audit. They must then [wait 15 s](../../docs/internals/protocol.md#waiting-for-updates) for its verdict, or lose an update that it would make acceptable.
- **Fix:** The bound counts from the first honest cut that some node still holds. A cut ceases to count only if its creator and every node that has admitted it stop for good or lose their disks. Counting from the (f+1)-th cut would have been weaker, and is not needed.
- **The inequalities of package `tuning`** add the bound to a time by which every correct node has cut, or require that a timer is shorter than it. None depends on the cut of a node that stops.
- **Test:** `TestVotingBoundHoldsAfterAnUnsentCut`, with both seeds.
