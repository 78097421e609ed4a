# The vote exceeds its 12 s if the first node to cut stops before it sends the cut

Status: open

- **Found by:** fault plan seeds 7101720 and 7102174, of 3,300 new seeds.
- **How it showed:** In seed 7101720 the first of 4 full nodes to cut stopped for good at its cut. The others cut 17.2 s later, and had the certificate within 20 ms. Promise 4 held, with 17.2 of 60 s.
- **Cause:** The check counts `timing.VotingBound` from the first cut, but a node follows only f+1 cuts. The others still awaited an update that about half of the nodes refuse, without the verdict of the stopped node.
- **Frequency:** A plan with only these ingredients fails in 20 of 150 seeds, with a vote of up to 20.1 s. At commit 56ff5f55 it fails in 10.
- **Possible fix:** Count the bound from the (f+1)-th cut of the nodes that keep running. That weakens the check, so the inequalities of package `tuning` that use the bound need a review first.
- **Test:** `TestVotingBoundHoldsAfterAnUnsentCut`, an expected failure.
