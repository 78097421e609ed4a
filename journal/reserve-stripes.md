# Reserve stripes, and one stripe after the other

**Problem.** 600 real nodes, with sizes and links divided by 16, cut 9.5 to 12.4 s after the last publish, and the simulator after about 5.5 s. They received 1.7 times the planned bytes.
[Earlier attempts](wasted-bytes.md) had tuned the simulator's constant links, and gained nothing on real hosts. So we first traced a real run: each node wrote its stored, audited and endorsed pieces, its plan and its requests five times a second.

## What the real nodes did

One run of `scale/600-ordinary-day` on 75 hosts. Times are seconds after the closing, and the cut came at 11.6. A stripe takes 1.3 s at the link rate, and the median node received at 0.87 of that rate.

| Stripes that the mean node received | |
|---|---|
| Primary ones | 3.82 |
| As a planned substitute | 1.74 |
| Begun as a substitute, and dropped by a later plan | **0.81** |
| Single pieces that lacked endorsements | **1.78** |
| Duplicates; relayed first copies; after the cut | 0.05; 0.05; 0.07 |

The guess that brief stalls made holders lag was wrong: at most 17 lagged beside the 30 dead ones, and briefly. The causes were these.

- **The plan gave a tenth of the nodes 8 stripes,** where the mean was 5.6. They ended at 8.3. A slow holder kept its stripes if they took up to a quarter longer than the plan, and that load then became the limit for all substitutes.
- **108 nodes noted a speed,** 70 of them for the second plan. Nodes fetched all their stripes at once, so each change of plan wasted a share of the stripes that it moved.
- **Busy hosts held back their endorsements for 2 to 4 s.** A lag lengthens the batches of verdicts, and a flush did not end that delay. The plan has no spare holder, so every stripe waited for such a host.
- **Idle nodes then fetched single pieces** of up to 30 stripes each, which completes none for the attestations.
