# Deadlines without trusting a report

## Problem

Nodes have no common clock, so full nodes tell their neighbours the time that is left. In 0.2.0 the median of those unsigned reports
replaced a node's own idea of the deadline. Faulty neighbours that reported no time left made an honest lab's trainer stop early.

## Options

| Option | Why not |
|---|---|
| Sign the reports, and take the (f+1)-th | A light node has 3 uplinks, and would need 2f+1 reports that are stale when they arrive |
| Put a wall-clock time into certificates | Safety of a lab's training time would depend on its clock |
| Ignore reports | A node that restarts or joins in mid-round would train for a whole period, and lose that update |

## Decision

The own timer starts from signed facts: the closing of the previous round, and the opening of this one. A node learns both late but
never early, so its deadline is an upper bound, and it acts on no other. If it learned them on time, it has a lower bound too. Reports
only choose the trainer's estimate between the two, which are equal for a node that has stayed connected.

So lying neighbours can shorten the training only in a round without a lower bound: round 1, or the first after an outage. They never make
a node call an update late. `TestFalseDeadlineNeitherExcludesNorHurriesALab` failed with the old timer.

With 3 of 10 full nodes running `false_deadline`, three runs accepted 44 of 44 updates. The sync time was 0.70 to 0.81 s, against 0.70 to
0.78 s without them.
