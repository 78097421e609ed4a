# Substitutes by measured speeds

**Problem.** In a real run of 600 nodes on shared machines, a node got 0.6 of its declared link, and a tenth got under 0.27. The round took 22 s instead of 8.5 s, and the median node fetched twice its share.
`scale/201-uneven-hosts` reproduces that in 24.2 s. Its fast nodes idled for 8 s, while nodes at 0.4 of their link held 17 stripes like all others.

Times are simulated sync times (p99) in seconds, with CPU time charged. Each is **one seed**, and another ring can move a figure at 45 full nodes by 5 s.

## The floor

Slow holders cannot simply be left out, because on a drawn ring each missing holder raises the threshold: 35 of the first 35, 46 of 50, 64 of 80. And an attestation needs a whole stripe, so replacing only the pieces that a slow holder
lacks brings the cut forward and not the model. The table has a fluid model with whole stripes and full links, from the first publish. The vote adds 1.3 s, and the labs publish over 2 s.

| 600 full nodes | Best assignment | Every node takes its stripes by rank, without a plan |
|---|---|---|
| Ordinary day | 6.7 | 8.8 |
| Uneven hosts | 16.4 | 19.6 |
| 30% frozen | 10.8 | 16.2 |

In the real run a node's rate in its first 3 s had a correlation of 0.9 with that of the next 4 s, and a twentieth of the nodes fell to under 0.7 or 0.8 of it. So the plan uses a measured rate, and corrects it once.

## What each change gained

Each row adds to the one above. **With errors** multiplies each first speed by a log-normal factor with a sigma of 0.2. Other changes to the transfer landed between the rows.

| Change | Uneven hosts | With errors | Received, in updates |
|---|---|---|---|
| Before | 24.2 | | 70 |
| Speeds weight the substitutes, and a holder that is too slow is replaced whole | 19.2 | | 67 |
| It keeps the stripes that it can finish, and fetches the others last | 19.1 | 21.2 | 57 |
| At the cut a node no longer completes a stripe of which it has an eighth | 19.2 | 21.4 | 51 |
| The second plan, with the other corrections below | 19.1 | 20.6 | 50 to 53 |

With the final tolerances the first column is 19.6.

| Change | Case | Before | After |
|---|---|---|---|
| False attesters are a vertex cover of the conflicts, and the plan after the cut only adds | `transfer/wrong-results` | 64.5, 412 updates received | 49.9, 303 |
| Only the first plan starts afresh. A creator that lags after some progress is replaced last | A quarter of `transfer/fetch-only` | 68.6 | 64.3; 65.8 before all changes |
| A copy of a chunk that several reliable holders have is no progress of a starving update | `transfer/freeze` | 55.6 | 48.4 |

Adjacent liars are the majority of most of their stripes, so "the most frequent root" gave every node another set of failed attesters, and another plan.
After a freeze, the substitutes spread the incomplete updates of the frozen labs rank by rank, and each step restarted their timeouts.

## The second real run

With the plan, the real rounds took 26.6 and 23.0 s against 23.7 and 21.7 s, on busier hosts, with 1.3 instead of 1.6 GB. The fast nodes had their planned stripes 8 s after the last publish, and idled for 5 s:
substitution beyond the plan had a budget of a 32nd of a stripe while the median holder made progress. A node that has its active pieces now has no budget, once the median holder has half of its own.

| Variant; errors of both speeds | Rates of that run, sigma 0.25 | Uneven hosts, sigma 0.2 | Received |
|---|---|---|---|
| With the budget | 20.5 | 21.8 | 63; 56 |
| **Without it for an idle node** | 18.9 | 20.5, without the condition on the median | 70; 65 |
| And its reach grows from when it is idle | | 20.5 | 68, and 105 at the busiest node |
| And it completes a stripe of which it has an eighth | | 20.9 | 71 |
| And the cut replaces holders that have endorsed under four fifths | 19.2 | | 71 |

Without the condition on the median, the ordinary day and quarters of `freeze` and `censor` changed by at most 0.1 s. In the real run the decision also followed the cut by 3 s, while the holders aggregated with all their CPU time.
The simulator takes 0.8 s, and further stripes add to that work.

## Wrong guesses

- **Primary stripes first, then the others one by one,** so that a change of plan wastes nothing. With errors it took 19.3 s, but by a bug that version also had one holder too many per stripe.
  A quarter of `fetch-only`, `slow-serve` and `censor` took 3.7, 5.4 and 1.5 s longer: the reference for lagging stands still while the nodes fetch further stripes.
- **Every speed is worth noting.** A few distant nodes start at 0.77 of their link, and relieving them cost the ordinary day 0.6 s. A first speed is noted below 3/4, and a holder is relieved only if that saves a holder timeout.
- **A second speed excuses slow progress.** Censors measured a low one, and were relied on until the end.
- **Any holder's offer shows that a chunk is widely held.** Faulty ones then hid a slow lab's progress, and two fault tests lost an update.
- **Reading the holders from the endorsements at the cut** changed nothing.

## What is left

| Case | Floor | Measured | What stands in the way |
|---|---|---|---|
| Uneven hosts, the copy | About 15 | 19.1 to 20.6 | Fast nodes cannot take stripes beyond the useful depth. With errors, one or two stripes lack an attester for 2.5 s after the cut, which was not traced |
| `scale/600-freeze` | About 10 to 11 | 16.7 | The last endorsement comes at 14.9 s. The busiest node receives a fifth more than the median one |
| `transfer/freeze` | 36.7 for 15 stripes, 42 with the vote and the light nodes | 48.4 | The last endorsement comes at 40.5 s, the cut at 43.3 s, and the light nodes follow the full ones by 3.4 s. Ignoring other stripes' endorsements at a starving node gave 46.9 s, and was not tested enough to be kept |
| `transfer/wrong-results`, at 900 Mbit/s | 28 + 14 for the two transfers, 45 in all | 49.9 | The second transfer cannot start before the first attestations, and takes 17 s |
| `transfer/censor`; `slow-serve`; `fetch-only`, at 900 Mbit/s | 42 for 15 stripes, 46 in all | 53.5; 55.3; 54.4 | The correct nodes also serve the faulty ones: 14, 35 and 58 updates more than they receive |
| A withholding lab, four fragments, a quarter | The round without it, plus `straggler_timeout` | 9.6 against 6.8 | Counting from the header would lose the update of a lab that restarts at the closing, and a withholder can send its header last |

The rows of 600 full nodes and of the faulty holders precede the change to progress.
