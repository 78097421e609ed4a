# With four full nodes, one fault and one false refusal reject an update

Status: specified; the reason for the threshold is obsolete, and a fix is possible

**Found by** the simulator, once the history checker failed every lost update.

**How it showed.** In seeds 4 and 52 of `TestConfirmedUpdatesAreTimely`, a timely update is `rejected`. Every honest holder has its pieces before the closing.

**Cause.** An accept needs 3 approvals of 4. One node is silent or censors, and the simulator makes an honest node's audit refuse by mistake, which it does
with a probability of 0.03%. So about 0.1% of the updates are lost while one of four is faulty. From 5 full nodes on, a majority remains. Both seeds pass without the false refusal.
The workload is within the fault bound, which does not count an audit error. A censor can refuse only its victim, and so choose whose update is at risk.

**Why the threshold was kept,** while the audit was statistical. With two approvals against two refusals, the votes are those of a poisoned update that a faulty node approves and one honest audit misses.
A threshold of 2 would accept that, and two disjoint pairs could each approve one of two near-identical updates.

**That no longer applies.** The audit is [exact](../reputation.md#the-audit) and compares no labs, so no honest node approves an update whose header fails a check, and the endorsements cover the pieces.
Two approvals of four include an honest one, so they cannot be those of a bad update with one faulty approver. The false refusal is now itself a second fault, which only the simulator is known to produce.
With two faults, no threshold is right in both directions: 3 survives a fault and a false approval, and 2 a fault and a false refusal.

**What remains fixable.** A threshold of f+1 approvals suffices within the fault bound. With only that changed, the first test below accepted the update at four full nodes beside a silent node and beside a censor, with the default stripes and with one.
Its other cases were unchanged, and no other test was run. The injected refusal keeps its endorsement, unlike a real one, so with one stripe the endorsements would need the threshold f+1 too.
The change needs a protocol version, and the wait for an update must then end at n-f refusals instead of half. It is not built.

**Test.** The [guarantees](../../docs/guarantees.md#what-is-not-promised) state the limit, and `TestOneFalseRefusalCostsAnUpdateOnlyAtFourFullNodes` checks it for 4 to 7 full nodes. `TestOneFaultOfFourFullNodesCostsNoUpdate` runs the two seeds without false refusals.
