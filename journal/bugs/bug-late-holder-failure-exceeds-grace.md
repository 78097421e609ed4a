# On links that just suffice, a holder that fails at the deadline costs updates

Status: fixed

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

The model also followed the deadline by 65 to 116 s on 11 of the 120 seeds.

**Cause.** Spare pieces began only where a substitute's own download took over 36 s, and that was 27 s here. The rule ignored two other uses of the same uplinks and the same 60 s:

- The restarted holder fetches all its pieces again, from the one other holder of each stripe. That doubles the substitutes' time.
- The aggregate takes 35 s to reach the light nodes, so a cut after 44 s cannot give a timely model.

Three further causes made the model late. A response waited 13 s behind those for the light nodes, and was requested again after 10 s: a tenth of all bytes after the cut.
A stripe without enough whole holders was completed after the cut, against the light nodes' downloads. And on six seeds no schedule exists: all uplinks together need 62 to 96 s
for the light nodes and the full nodes' own copies, and the light nodes accept no connections from each other.

**Fix.** The time that substitutes may take after the deadline leaves room for both, and the rest is [fetched in advance](../exempt-substitutes.md). No request for a result is repeated within the
queueing time that the declared capacities give. Substitution by whole stripes removed the late attestations.

| Seeds 48000001 to 48000120; each row adds to the one above | With lost updates | With a late model |
|---|---|---|
| Before | 1 or 2 | 11 |
| Spare pieces, and no repeated requests | 0 | 8 |
| Substitution by whole stripes | 0 | 6, on which no schedule is timely |

Seeds 48000201 to 48000700 lose no update. On 62 [the model is still late](bug-model-is-late-near-the-uplink-floor.md).

**Cost.** More networks fetch spare pieces: 3% more bytes over 60 seeds with a failure at the deadline. On such links a request to a frozen source is repeated after up to 60 s instead of 10 s,
and always within half of the time that the light nodes need.

**Tests.** `TestPowerLossAtTheDeadlineCostsNoUpdateOnSlowLinks`, `TestModelIsTimelyAboveTheUplinkFloor` and `TestGraceAndRecoveryWindowFollowTheLinks`.
