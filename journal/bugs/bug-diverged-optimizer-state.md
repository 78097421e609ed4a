# After a loss spike, every later update was rejected

Status: fixed

**Found by** the clients.

**Symptom.** One rejected round was followed by ten more, with an eighth of the other labs' norm.

**Cause.** The client restored the weights but kept AdamW's huge, finite second moments.

**Fix.** After a refused update the state is reset if any kind of it has grown over tenfold in that round. A refusal alone does not reset it, because
most have other causes. The factor is by reasoning. Cost: one pass over the state per round, and a refusal of a lab's first update also resets it.

**Test.** `test_clipped_spike_leaves_no_second_moments` in `python/tests/test_divergence.py`.
