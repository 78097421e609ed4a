# The ordinary day on separate machines

**Problem.** Release 0.3.0 took 15.7 to 17.0 s at 600 full nodes. The targets are 8 s if the offline labs have long been so (`scale/600-steady-day`), and 9 s if they
fail in that round (`scale/600-ordinary-day`). `load-by-capacity.md`, `giving-up.md` and `source-selection.md` have what each change gains in the simulator.

Both scenarios ran on 75 VMs of 8 cores with `--scale 16 --setting round_period=54s`, as two networks whose deadlines were 27 s apart. Each cell is one round.

| Commit | Steady day | Its first round, in which labs fail and the ring exempts only slow nodes | `600-ordinary-day` | Finality | Busiest node, times 16 |
|---|---|---|---|---|---|
| "consensus: wait for silent substitutes while an update gains endorsements" | 10.3 s | 11.4 s; one update was late | 12.6 s | 1.8, 2.4, 2.2 s | 1.17, 1.42, 1.36 GB |
| "catchup: confirm the deadline after missing the previous closing" | **8.8 s** | 12.8 s | **13.2 s** | 1.9, 3.3, 2.1 s | 0.98, 1.50, 1.55 GB |

Both targets are missed. The runs used different VMs, whose speeds vary up to twofold, so the differences between the rows are not attributed. One fix between them is that each step of the grace
period had restarted the delivery timeouts. The first row lacks the records of two hosts.

The comparison with 0.3.0 is not exact. Its runs had real delays between three sites and periods of minutes, the link emulator has changed, and its sync time started 0.3 s later.

The simulator gave 8.4 and 10.6 s near the first commit, so it is over 15% too fast for sudden failures. Scaling explains 0.35 s. The real cut comes about 1.5 s later than the simulated one, and the byte counts suggest two or
three slow holders, but no timeline confirms that. The late update was published 1.7 s before its node's deadline event, and got the answer `late`; why its header spread so slowly is unknown.

`even-substitutes.md` has the timelines and the changes that followed.

## Adversaries at 600 full nodes

Simulated with CPU time, at "gossip: report a lost link at once", against 6.8 s without any. Such a run takes 5 to over 16 minutes and 12 GB, and only 39 of the 64 cases of
`scripts/run-adversaries.py` had finished when the machines were released. None of those lost an honest update.

| Case | Added seconds; the goal for one node or lab is 1.5 |
|---|---|
| One `withhold_piece`; `repeat_messages`; `early_cut`; `wrong_model` | **2.9; 2.5; 2.0; 1.6** |
| One of any other kind | At most 1.1 |
| A third: `withhold_piece`; `equivocate`; `withhold_key` | 7.3; 2.6; 0.9 |
| A third: `endorse_all`, `equivocate_after_accept`, `false_deadline`, `late`, `lie_to_joiner`, `malformed`, `scale` | At most 0.3 |
| A third of any other kind, and all mixes | No result |

## Seeds

A sweep at "gossip: report a lost link at once" failed three of about 97,000 small fault plans (`fork-floods.md`) and 17 of 7,500 scenario seeds. `docs/internals/simulation.md` has the sweep after their fixes.

Seed 73 at 271 full nodes took 12.5 s in the first sweep and 7.2 s in the second, **without a fix that was aimed at it.** In the failing run a restarted node signed after 5.2 s, probably
2.25 s of them in the key check, and the cuts differed, so that the vote needed a second wave with stopped leaders. The passing run needs one wave. Running the key check beside the confirmation should widen the margin.

`TestPromotedNodesCatchUpFromTheOldRoster` failed once on a loaded machine, and in none of 696 further runs. All nodes withhold certificates in it, and two of four never got the model notes of the two that had
finished the round. The cause is unknown.
