# On links that just suffice, a holder that fails at the deadline costs updates

Status: open

**Found by** a model-run tester, on new seeds of `TestDeliverySeeds`. All figures are simulated.

**Symptom.** 4 full nodes have links that carry a holder's share in 3/8 of the period of 4 minutes. All labs publish when the round opens. One full node loses power 2 to 4 s before the deadline,
for 6 to 9 s. The round then has 4 of 30 timely updates `rejected` on seed 48000022, and 7 of 35 on seed 48000077. The next round loses none. These are 2 of 120 seeds.

| One change | Seed 48000022 | Seed 48000077 |
|---|---|---|
| None | 4 lost | 7 lost |
| A crash of the process, which keeps the unsynced pieces | 0 | 0 |
| The node returns after 100 s | 0 | 7 |
| The labs publish when the advice ends | 0 | 0 |
| `straggler_timeout = "30s"` | 0 | 0 |

**Cause.** On seed 48000022 the last holder still audits when the grace period ends, 44 s after the deadline. The substitutes' download takes about 30 s at the declared rate, which is near the threshold
for [fetching spare pieces in advance](bug-substitution-exceeds-grace.md). Whether they did, and why the longer timeout helps, was not traced.

**The model is late too.** It follows the deadline by 65 to 116 s on 11 of the 120 seeds. Three of them are below the [floor for uplinks](bug-late-model-behind-slow-full-nodes.md), at which one result for each light node takes 60 s.
On the other eight that takes only 28 to 57 s. The floor counts neither the full nodes' own copies nor the grace period, which can use 45 s of the 60. So that floor is necessary, and not sufficient.

**Workaround.** Faster links, or a `straggler_timeout` of 30 s. The latter saves the updates, and does not make the model timely.

**Tests.** `TestPowerLossAtTheDeadlineCostsNoUpdateOnSlowLinks` and `TestModelIsTimelyAboveTheUplinkFloor` are expected to fail.
