# The status page judged old rounds by the present weights

Status: fixed

Found by a model-run tester (status page). A lab that had missed round 3 appeared there as "only voting" once a later vote set its weight to
0.

Cause: the overview had only the present roster's weights.

Fix: the overview lists the members with weight 0 in the selected round. The undecided round marks them too.

Test: `TestPageShowsEveryAlertOfRealNodes`, `weight change`.
