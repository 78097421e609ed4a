# With four full nodes, one fault and one false refusal reject an update

Status: specified

**Found by** the simulator, once the history checker failed every lost update.

**How it showed.** In seeds 4 and 52 of `TestConfirmedUpdatesAreTimely`, a timely update is `rejected`. Every honest holder has its pieces before the closing.

**Cause.** An accept needs 3 approvals of 4. One node is silent or censors, and the simulator makes an honest node's audit refuse by mistake, which it does
with a probability of 0.03%. So about 0.1% of the updates are lost while one of four is faulty. From 5 full nodes on, a majority remains. Both seeds pass without the false refusal.
The workload is within the fault bound, which does not count an audit error. A censor can refuse only its victim, and so choose whose update is at risk.

**Fix.** None is known short of an audit without errors. With two approvals against two refusals, the votes are those of a poisoned update that a faulty node approves and one honest audit misses.
A threshold of 2 would accept that, and two disjoint pairs could each approve one of two near-identical updates.

**Test.** The [guarantees](../../docs/guarantees.md#what-is-not-promised) state the limit, and `TestOneFalseRefusalCostsAnUpdateOnlyAtFourFullNodes` checks it for 4 to 7 full nodes. `TestOneFaultOfFourFullNodesCostsNoUpdate` runs the two seeds without false refusals.
