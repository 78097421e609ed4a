# A lab with a fixed batch order is unpaid at a low learning rate

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** One of 7 labs took the same batches in every round. With SGD at 0.0002 it earned 2 of 40 credits.

**Cause.** An update within 0.5% of the signs of an earlier one got the highest anomaly, before the exemption for a lab that drifts was considered.

**Fix.** Only identical signs in the whole update or in whole pieces get that anomaly. A nearly equal update is spared while the lab's run of such updates drifts, at any distance and with epochs of up to 8 cycles. [Honest credit](../honest-credit.md#repetitions) has the rule.

**Test.** `TestLabThatRepeatsItsBatchesIsPaidAtLowRates`: five schedules, epochs of 1, 3 and 6 cycles, and 1 and 4 fragments.

**Cost.** A replay with a little noise can be paid one round longer. If the model moves so little that only one or two sampled signs change per cycle, a lab on the same batches publishes what a rescaled replay would, and [still loses credit](bug-fixed-order-tiny-rate-unpaid.md).
