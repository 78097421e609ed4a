# Carried work is clipped to the size of one round's work

Status: specified as a limit in [the guarantees](../../docs/guarantees.md#what-is-not-promised); forced for one step, but the client could keep more

- **Found by:** a model-run tester of the clients.
- **How it showed:** Two of seven labs trained through four rounds that did not move the model. When two more labs started, 19% of that work entered the model.
- **Cause:** The aggregate clips every update to the norm that over a third of the weight reaches.
- **Attempts:** [Late starters no longer publish almost empty updates](bug-late-starters-discard-carried-work.md), which had clipped it to nothing.
- **The aggregate cannot fix it:** Only labs with under a third of the weight are clipped. The test requires that they enter one step with several times their weight, which attackers could then do too.
  Labs that have trained through the unmoved rounds, and attackers of the same weight that published anything in them and then scale an update, show the same tables and norms. A rule that spares the first gives the second a larger step than honest labs set.
- **The client could:** It kept `1 - clip_factor` times such an update for the next one. In the table, two of seven labs train a small GPT alone, and then four do, through the real codec, audit and aggregate.
  Cells give the held-out loss 12 rounds later, one per seed. No update was refused. Interpolating between the lab's weights and the new model gained less, and was refused as `subtraction` on real nodes.

  | Rounds before; rounds carried | Clipped work dropped | Clipped work kept | Plain mean |
  |---|---|---|---|
  | 2; 4 | 2.471, 2.474 | 2.454, 2.455 | 2.452, 2.456 |
  | 20; 4 | 2.262, 2.251 | 2.250, 2.239 | 2.240, 2.246 |
  | 10; 16 | 2.370, 2.348 | 2.301, 2.290 | 2.285, 2.294 |
  | 10; 60 | 2.359 | 2.158 | Not run |

- **Limit:** The table is for an unbounded remainder. The client [keeps it for at most 4 rounds](bug-remainder-accumulates.md), because the audit refused longer ones on real nodes. It is also [at most one round's work](bug-remainder-refused-as-replay.md), which keeps little of that gain.
- **Staggered start, fixed:** A model-run tester saw the first of four labs lose 70% of its work when a second started one round before the rest, because only the last unmoved round decided whether a minority had carried work.
  Now any of the consecutive unmoved rounds does. Before the bound of one round's work, the first lab's clip factors were then 0.30, 0.19, 0.23, 0.30, 0.50 and 1, instead of 0.32 and 1.
- **Removed:** The bounded remainder kept little and caused three bugs, so the client [no longer has one](../client-schedule.md).
- **What remains fixable:** The argument bounds one step, and not the sum of several. The table shows that a remainder recovers most of the loss within that bound. It failed on the audit's checks for near replays and large norms, which
  [no longer exist](../reputation.md#the-audit). It was not tried against the scores that replace them, whose anomalies for repeated signs and reuse may cost such a lab credit.
- **Tests:** `test_carried_work_counts_as_much_as_the_update_of_another_lab` in `python/tests/test_short_updates.py`.
