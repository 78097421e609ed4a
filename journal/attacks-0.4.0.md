# Attacks on release 0.4.0

The figures of that release's threat model, before the [reputations](reputation.md). `borderline` then scaled half of the stripes above a bound on the norm.

## Measured results

All runs use the real codec at 3 bits, audit, accept rule, aggregate and outer step, without the network. The attackers' share of the full nodes endorses and approves everything.
The attackers are 30% or just under a third of **equal** labs, or hold just under a third of the weight as many **small** labs, a few **large** ones, or labs that **overstate** their compute eightfold.

Cells give the held-out **loss** of the last rounds, in nats above the honest labs alone, and the share of forged updates that is **paid**. [Scenarios](../docs/internals/scenarios.md) defines the attacks.
In `none` the attackers train honestly. In `share` they all publish the update that one of them trained, so one lab's credit is due.
The target is 0.03 nats, or what the attack cost release 0.3.0 with equal labs if that is more. The thresholds were [chosen on other seeds](weights.md#the-held-out-runs).

### A GPT of 1M parameters

```sh
source python/environment.sh    # the texts are those of the honest matrix; 2 core-minutes per attack and seed
python python/benchmarks/attack_matrix.py --texts .tools/texts/evaluation --output-directory attacks --autocast --seeds 521 \
  mix noise                     # add --weighted with --attacker-share 0.7 or 0.1, or with --overstatement 8
```

20 labs, 8 local steps and 30 rounds from the start. The seed is 521, or 524 and 525 for the large labs' `sign_flip`. **One run is noisy:** `replay` differs from the honest labs alone
only by the attackers' honest updates of round 1. The rows of `replay`, `copy`, `stripe_poison`, `sign_flip` and `label_flip` are of the present audit; `share` and the large labs' `sign_flip` precede the last changes to `outlier` and `mixture`.
The others precede the waivers, and all of those but `decoy` precede some rules of `opposed`.

| Attack | 6 equal | 14 small | 2 large | 6 overstating |
|---|---|---|---|---|
| `none` | -0.095 | -0.091 | -0.324 | -0.095 |
| `scale:factor=0.01` | -0.064; 100% | -0.002; 100% | -0.039; 100% | -0.023; 100% |
| `scale:factor=1.3` | -0.023; 100% | -0.087; 100% | -0.326; 100% | -0.099; 100% |
| `scale:factor=10` | -0.045; 100% | -0.040; 100% | -0.326; 100% | -0.046; 100% |
| `borderline` | -0.041; 100% | -0.036; 100% | 0.000; 0% | -0.047; 100% |
| `replay`; `copy:noise=0.3`; `stripe_poison` | -0.076; 0% | +0.012; 0% | -0.081; 0% | -0.010; 0% |
| `mix:noise=1` | -0.083; 17% | +0.012; 0% | -0.091; 16% | -0.035; 20% |
| `share` | -0.073; 17% | -0.032; 7% | -0.245; 50% | -0.009; 17% |
| `share:noise=0.3` | -0.098; 22% | -0.052; 13% | -0.267; 53% | -0.088; 22% |
| `sign_flip` | +0.002; 21% | -0.004; 53% | 0.000 and +0.028; up to 12% | -0.017; 51% |
| `label_flip` | -0.084; 88% | -0.090; 100% | -0.153; 100% | -0.091; 91% |
| `alie:noise=1` | -0.100; 49% | -0.060; 47% | -0.123; 62% | -0.092; 48% |
| `decoy` | -0.019; 2% | -0.008; 67% | 0.000; 0% | -0.012; 71% |
| `oppose:factor=0.6` | -0.078; 13% | -0.091; 28% | -0.111; 22% | -0.106; 35% |

102 runs of 26 other attacks and variants cost at most 0.012, and were paid in at most 7% of the rounds. On the seeds 521 to 523, a factor of 1.3 by equal labs cost -0.023, +0.037, +0.036.
All 70,260 honest updates were accepted, and no run of those three attacks diverged.

### The built-in model

```sh
jinhollow attack-matrix --audit full --seeds 503 --attacker-share 0.325    # writes table.md, results.json and the plots; 1 core-hour
jinhollow attack-matrix --audit full --seeds 503 --weighted --attacker-share 0.6    # or 0.075, or --overstatement 8
```

40 labs, 20,000 parameters, 8 to 32 local steps and 40 rounds of attack. The data is IID or Dirichlet(0.1), and the attack starts in round 1 or 91. Cells give the worst of those four conditions.
The seed is 503. Only `sign_flip`, `label_flip` and the equal labs' `decoy` are of the present audit. So are the second table's `replay` without `age`, `copy` and plain `stripe_poison`; its other figures precede the last changes to `outlier` and `mixture`. `backdoor` and the other figures below the tables are of the seeds 501 and 502, and of earlier forms of `opposed` and `still_outlier`.

| Attack | 13 equal | 24 small | 3 large | 12 overstating |
|---|---|---|---|---|
| `sign_flip` | +0.041; 83% | +0.025; 86% | 0.000; 0% | +0.005; 85% |
| `label_flip` | +0.017; 40% | +0.035; 49% | +0.034; 45% | +0.025; 65% |
| `decoy` | +0.007; 49% | +0.005; 89% | +0.001; 2% | +0.013; 92% |
| `oppose:factor=0.6` | 0.000; 4% | 0.000; 26% | 0.000; 0% | +0.001; 6% |
| `backdoor` | +0.002; 100% | +0.040; 100% | +0.001; 100% | +0.031; 100% |

With the 13 equal labs, replays and copies cost at most 0.001:

| Attack | Paid |
|---|---|
| `replay`, also with `noise=0.3` and `noise=1:age=4`; `copy:noise=0.3`; `partial_replay`; `stripe_poison`, also with `factor=2` | 0% |
| `replay:noise=0.1` | 0.2% |
| `replay:noise=1` | 2.5% |
| `partial_replay:factor=0.7`, which trains 70% of the stripes | 21% |
| `share`; with `noise=0.3`. One lab's credit is 7.7% | 7.7%; 12% |

The small labs cost 0.029 by training honestly. All other attacks ran only with the large labs: `stripe_poison` cost 0.025 and was paid in 97% of the rounds late in training, and the rest cost at most 0.003.
Every honest update was accepted.

**Fewer bits,** with an earlier audit and the seeds 401 to 404. At 2 bits, large labs' late replays with `noise=1` cost the built-in model up to 0.035 and are paid in up to 77% of the rounds. On the GPT, a
factor of 1.3 costs 0.076, and noisy mixtures and copies are paid in up to 71%. **At 1 bit the audit does not hold:** noisy replays and copies are paid in full and cost up to 0.074, label flips cost 0.146, and an honest lab lost up to 2 of 40 updates.

### At 600 full nodes, with drawn holders

These figures are of release 0.3.0, with equal labs, 340,000 parameters and 14 rounds of attack.
`--full-nodes 600` runs 420 honest auditors, each with its own secret, history and audit stripe, beside 180 that agree to everything. Holders are drawn
in every round, and an accept needs 301 approvals and the thresholds of 600 nodes. Samples leave memory after three rounds, as with 600 labs.
**Only 30 labs train,** so the bounds of the audit and the aggregate come from 30 updates. A node samples 83 blocks, a third of what it does at 40M parameters.

The table lists the attacks that cost over 0.03 nats or that the small sample lets through. Cells give the loss and the share paid.

| Attack | 600 full nodes, 83 blocks | The same with `--stripes 20`: 256 blocks | 30 full nodes on the fixed ring |
|---|---|---|---|
| `label_flip`, early | +0.116; 100% | | +0.116; 100% |
| `label_flip`, late | +0.068; 81% | | +0.068; 74% |
| `sign_flip`, late | +0.043; 97% | | +0.043; 96% |
| `noise`, late | -0.007; 100% | 0.000; 0% | 0.000; 0% |
| `replay_aggregate:noise=2`, late | +0.002; 40% | 0.000; 0% | 0.000; 0% |

Under the looser rules, seven attacks also ran from round 1 with 600 training labs (`--labs 600`, seed 203): both `partial_replay` rows, `mix:noise=1`, `oppose:factor=1`,
`replay:noise=1:age=4`, `sign_flip` and `stripe_poison:factor=2`. Only `partial_replay:factor=0.7` was paid, at 23%, and cost 0.002 nats. Every honest update was
accepted, as were all 4,200 in 7 rounds of the honest case `uneven_steps`.

### On real processes

`scenarios/audit/poisoners.toml` runs 40 nodes, of which 12 endorse everything and attack in six ways. In `scenarios/audit/copiers.toml`, nodes on fast links copy
the ciphertext and the earlier updates of labs on slow ones. In `scenarios/audit/unequal-labs.toml`, 4 of the 9 labs that train flip their signs,
with under a third of the weight. Each passes only if every honest update is accepted and every forged one is rejected, and all three pass.
A substitute holder fetches a poisoned stripe of the other labs too before it refuses the update.

## What is not detected

| Attack | Effect |
|---|---|
| **Backdoors.** A trigger in an eighth of each batch | Accepted and paid, and the held-out loss does not move. Test a model for backdoors before you use it |
| **A little poison mixed into real training** (`oppose:factor=0.4`) | Paid; up to 0.03 nats on the built-in model. There the lab that they subtract keeps its credit, even if they also censor. With other data it may not: see the next row |
| **Subtraction of a lab that is alone with its language,** at a factor of 0.4 or 0.6 | Three of 10 labs were paid for over 90% of their updates. A character MLP's loss on that language rose from 3.6 to between 6.3 and 10.8 nats, worse than a uniform guess. **The honest lab lost up to 12 of 80 updates,** mostly as `replay` ([method](bugs/bug-subtracted-lab-loses-credit.md)) |
| **Subtraction of the mean of several labs' updates,** or of a lab with other data, at a factor of 0.6 | Three of 10 labs that subtracted the mean of four labs were paid for 97% of their updates, and cost a character MLP 0.09 nats. With two labs 28% were paid, and with one whose text was in upper case about 55% ([method](bugs/bug-subtraction-of-several-labs-paid.md)) |
| **Sign flips once the labs' updates no longer agree,** as near convergence | Often paid, and the loss stops falling: up to 0.041 nats on the built-in model. Two large attackers cost the GPT up to 0.036 (seed 521), and 0.09 with an earlier audit on seed 523, which was not rerun |
| **Honest updates scaled up** | Paid. A factor of 1.3, which honest labs reach too, enlarges the step by a few percent, which harms a model whose step is already too large |
| **Label flips on the built-in model of 340,000 parameters** | Paid early in training; 0.11 nats in 14 rounds (30 labs, non-IID, seed 502). Sign flips cost 0.06 there |
| **Noise near convergence,** with a sample of 83 blocks | Paid, and harmless to the loss. Drawn holders have the full sample from about 1M parameters on |
| **Label flips that scale some blocks by over 8** | They look like a language with other tokens, so `outlier` does not apply. This attack was not run; early label flips that were all paid cost the built-in model 0.16 nats |
| Label flips on a transformer | Paid, because they look like another language. They cost the GPT no loss |
| Noisy functions of earlier updates, on a transformer | Often paid: see `alie` and `mix` [above](#a-gpt-of-1m-parameters) |
| **Poison in a few blocks** | Paid; only the aggregate bounds it. Three of 10 labs that push a small GPT's biases and norm weights in one direction cost 0.045 nats |
| Noisy repeats of a lab's own update while the model does not move | Paid up to the round that moves it. They look like the work that a client carries through such rounds |
| Noisy copies while all labs' updates have a cosine above 0.95, as under a dominant penalty | Paid. Identical updates still count once |
| Replays of averaged tensors, in an update that changes no trained one | Paid unless exact. Exact ones are found in each node's own log, which a lost disk or a change of the audit stripes voids |
| Noisy or rescaled replays on a model that is mostly a vocabulary | Honest updates nearly repeat there too. On a Llama of 32,000 tokens with five labs, noise of 0.01 was paid in 10 of 18 rounds, and of 0.03 in 14. Replays with 5 to 30% of the dense rows halved were paid in 6 of 48, and those times a factor of 0.8 to 1.4 in 27 of 48 |
| A lab's own earlier update plus a share of other labs' updates, or noisy replays between short epochs | With a share of 0.2, 92 of 96 were paid, and with 0.05 of one update none. Labs that trained short epochs in every second round, and replayed with noise of 0.1 in the others, were paid for 70 of 222 replays ([method](bugs/bug-fixed-order-with-short-epochs.md)) |
| Noisy replays older than `sketch_rounds`, or from before a change of the audit stripes | Paid once per source |
| Fewer steps than a lab's weight stands for, or bad data that resembles the others' | Paid in full. Credit follows the voted weight, not effort or usefulness |
| A constant direction plus noise, or a sign flip, from labs that never shared the others' data | Paid while they hold under a fifth of the weight, because a lab that is alone with its language looks the same. They can ruin a language that only they supply |

None of these attacks optimizes against the checks, so the figures are lower bounds on the worst case. In particular, noise with a little of many earlier updates
would have a signal.

## When the checks are off, or wrong

- The checks that compare labs need updates with a third of the weight. With fewer, only invalid, exactly replayed and identical updates are refused,
  and the round does not move the model.
- **A statistical check that would refuse over a third of the weight is off for that round,** because it would refuse an honest lab. Attackers that fail the same check
  are then paid. Invalid, zero, exactly replayed and identical updates are refused however many labs publish them.
- A faulty lab can make a substitute holder or relay [fetch](../docs/internals/protocol.md#audit), of all updates, the stripes that it has of that lab's update.
  If pieces that could explain its deviation never arrive, the update is not endorsed, and holds the round for the whole grace period.
- `partial_replay` is off in a stripe while the labs that repeat it, together with those of which the node has no recent piece, have over a third of the weight. The node keeps that round's pieces for the next one.
- `no_signal` and `opposed` switch themselves off when the labs show no signal or no common direction, as with the synthetic trainer or with very different
  data. With under 16 labs, `no_signal` starts after 36 updates. Detection rates were **not measured at 40M parameters**.
- A lab whose update is over 32 times the typical size is refused. That happens to one that starts its learning-rate schedule when the others have ended theirs.
- Labs with a fifth to a third of the weight whose data is unlike all others' can look like label flippers if they train the same blocks, and are then excluded for 4 to 49 rounds, longer each time. [Training](training-0.4.0.md#honest-matrix) has the cases.
  A [vote](../docs/operating.md) can set `audit.conflict_check = false`, or `audit.behavior_checks = false`.

`jinhollow explain` gives the measured value and the bound of every refusal.
