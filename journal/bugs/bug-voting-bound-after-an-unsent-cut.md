# The vote exceeds its 12 s if the first node to cut stops before it sends the cut

Status: open

- **Found by:** fault plan seed 7101720, one of 2,500 new seeds.
- **How it showed:** Of 4 full nodes, the first to cut stopped for good at its cut. The others cut 17.2 s later, and had the certificate within 20 ms. Promise 4 held, with 17.2 of 60 s.
- **Cause:** The check counts `timing.VotingBound` from the first cut, but a node follows only f+1 cuts. The others still awaited an update that about half of the nodes refuse, without the verdict of the stopped node.
- **Possible fix:** Count the bound from the (f+1)-th cut of the nodes that keep running. That weakens the check, so the inequalities of package `tuning` that use the bound need a review first.
- **Test:** `TestVotingBoundHoldsAfterAnUnsentCut`, an expected failure.
