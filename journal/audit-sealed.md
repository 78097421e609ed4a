# The audit for sealed updates and real training

## Problem

The audit of 0.2.0 ([audit-design.md](audit-design.md), [audit-defenses.md](audit-defenses.md)) was tuned on a model of 20,000
parameters. On transformers, a warm-up had every lab refused for six rounds, six labs with four languages lost 10 of 180 updates, and
a lab with a tenth of the steps lost all of them. `oppose` cost 0.10 to 0.13 nats, and an exact replay was paid after a power loss.

Thresholds were chosen on seeds 1 to 7 and the tuning texts, with the outer step (1.0, 0.5). The
[threat model](../docs/threat-model.md) has the results on other seeds and texts.

## What honest updates look like

34 runs were recorded: 6 to 40 labs, the built-in model and small transformers. Cells give the 0.5th to 99.5th percentile.

| Statistic | Honest | Attack | Verdict |
|---|---|---|---|
| Cosine to the lab's own trend | Up to 0.90 with uneven steps, 0.88 for a lone language | Replay with noise 0.3: 0.94; label flip: 0.84 to 0.93 | Dropped, with `persistent` |
| Cosine to the momentum | Up to 0.65 at a median of 0.37 | Mixture of four: 0.27 to 0.85 | Dropped, with `echo` |
| Median cosine to the other labs | -0.24 (LoRA) to 0.85 (first round) | Label flip: -0.42 to -0.10 | No fixed bound works |
| Signal of the residual after a fit to the previous round | Median 11 to 727; at least 3 | Noise, noisy replay: 0.1 to 4, median 1 | Kept |
| Share that other labs' updates explain beyond the lab's own | At most 0.09 on the built-in model | Mixture with equal noise: 0.35 to 0.47 | Kept, as novelty |

How similar an update is says little. What is left after subtracting everything public says much. One regression therefore replaces
the trend, the moving average, the probation and the separate checks for aggregates.

A fit to the whole previous round would take 540,000 inner products at 600 labs. Choosing six sources by sketch is linear in the lab
count and also finds old ones. It spans a mixture of 16 only in part, but that is enough for the novelty.

## Ablation

Each row turns off one check: 40 labs, 12 attackers, non-IID data, seed 1. Cells give the excess loss early / late, and the
share of forged updates that is accepted.

| Check | Attack | Without it | With it |
|---|---|---|---|
| Novelty | `mix:factor=16` | +0.095 / +0.101; 100 / 95% | 0.000 / 0.000; 0 / 0% |
| Signal | `replay:noise=1` | +0.096 / +0.009; 100 / 100% | At most 0.001; 0% |
| Direction | `sign_flip` | +0.003 / +0.035; 3 / 100% | 0.000 / +0.013; 0 / 61% |
| Subtraction | `oppose:factor=0.6` | +0.041 / +0.024; 100 / 98% | +0.035 / +0.023; 71 / 97% |
| Conflict | `label_flip` | +0.157 / +0.140; 100 / 100% | +0.013 / +0.005; 30 / 9% |
| Its exclusion for up to 48 rounds | `label_flip` | +0.070 / +0.106; 59 / 52% | The same |
| Copies | `share` | +0.044 / +0.016; 100 / 98% | One lab of 12 is paid |
| Copies | `alie:noise=1` | +0.025 / +0.037; 90 / 99% | -0.003 / 0.000; 3 / 0% |
| Repeated pieces | `partial_replay` | +0.067 / +0.011; 100 / 100% | 0.000 / 0.000; 0 / 0% |
| Uneven pieces | `stripe_poison:factor=2` | +0.047 / +0.027; 95 / 97% | 0.000 / 0.000; 0 / 0% |

The subtraction check gains the least: the novelty alone stops `oppose:factor=1`. The bound of 32 on the norm has no row. The aggregate
clips any norm, so the bound only withholds credit and tells a misconfigured lab why.

## What failed

- **References of the open round alone.** Attackers that mix the same sources vouch for each other: 96% of `mix:factor=16` was accepted.
  Earlier references alone give a mixture the signal of its sources, and halve the honest signal. Both are now needed.
- **One switch for both, on the median.** The check turns itself off where honest updates have no signal. A third of the labs publishing
  noise lowered the median enough, and 95% of the noise was paid. Each set of references now has its own switch, which also reads the upper third.
- **A 3-bit momentum as a source.** Its rounding error was suspected of giving a replayed aggregate a signal near 2.4, and is now a source too.
  The switch above was wrong at the same time, so this change's own gain is not known.
- **Near-identical means a high cosine.** Honest pairs reach 0.91. "Their difference is noise" also failed three ways: in the first round all
  references are parallel; LoRA labs with one kind of data all differ by noise; and two LoRA labs with a rare language differ by a signal of 1.5 to 7.
  The rule now needs a history, an unusual angle, and a difference that does not repeat the previous round's.
- **The momentum as the direction of training.** At momentum 0.5, a late update's cosine of 0.08 to it is mostly the lab's own earlier
  contribution, and an accepted sign flipper has the same. The cosine to the weights separates them: -0.13 to -0.02 against 0.03 to 0.17.
  In rounds 2 and 3 of multilingual LoRA, up to half of the honest labs point against both, which is why the check needs a coherent population.
- **Telling flipped labels from a minority language.** 30% of the labs on Chinese have an agreement of -0.15 and a cosine of 0.79 to their trend;
  label flippers on the built-in model have -0.13 and 0.76. The check uses the two differences that remain: the flippers' conflict exceeds the
  majority's agreement, and their updates stop enlarging the weights. The margins are thin, so it has its own setting. It excluded a group that
  joined late for 5 of 64 updates, until newcomers were exempted.

## Changes after the evaluation

Two faults showed only on the evaluation seeds. Both were fixed and their rows run again, so those rows are not held out.

- `oppose:factor=0.6` had its victim refused as `opposed` for 5 updates in eight runs. A lab that opposes some updates, but not the majority, is
  now exempt. Read from the sketches of earlier rounds, that still cost the victim 6 of 160 updates when the attackers also censored. Read from this
  round's exact cosines, it cost none of 640, half of them on new seeds.
- At 600 labs, 36% of `replay:noise=1:age=4` was paid, because its source has only a sketch left. The first guess was the guard that follows the honest labs'
  similarity; lifting it for a minority changed nothing. The replay's cosine is 0.69 to its source and 0.48 to its predecessor, and the check asked
  for a gap of 0.2. With 0.12 as well, none was paid.

At commit 59d49de, three attacks still cost over 0.03 nats. Refusing `scale:factor=10` would gain nothing: a factor of 1.5 costs the GPT the same (+0.068 against +0.067), and
an outer rate of 1.1 without attackers cost it 0.13 on the tuning text. Late sign flips and `oppose:factor=0.6` overlap with honest labs in every statistic that was tried,
once the exemptions for other languages apply.

## Late sign flips and weak subtractions

One node's statistics were recorded for three late attacks on the built-in model and for eleven honest cases with 6 labs, all on seed 1 and the tuning texts.
The rules were compared on that record, of 12,000 honest updates.

| Rule | Honest updates matched | Forged updates matched |
|---|---|---|
| Subtraction gap of 0.25 | 0 | `oppose:factor=0.6`: 41 to 80% |
| **Subtraction gap of 0.2** | 0 | 78 to 96% |
| Cosine to the weights above 0.015, with the typical one below -0.02 | 2 | `sign_flip`: 89 to 99%; noisy `inner_product`: 100% |
| **The same with a negative agreement** | 1 | 86 to 89%; 99 to 100% |

The second check also needs the mean cosine to be a fifth of the typical one. That guard comes from reasoning, not from a measured refusal: once weight decay
balances growth, a minority that wants smaller weights looks like sign flippers. It was not part of the comparison, and is the probable reason why most flips are still paid.

| Worst condition | Before, seeds 201 and 202 | After, seed 204 |
|---|---|---|
| `oppose:factor=0.6` | +0.034; 96% paid | +0.001; 1% |
| The same on the GPT | +0.050; 65% | +0.009; 9% |
| `inner_product:factor=2:noise=4` | +0.020; 100% | +0.001; 0% |
| `sign_flip` | +0.047; 99% | +0.029; 73% |

The seeds differ, and the last two rows overstate the gain: on seed 1 the earlier code already paid at most 1% of that `inner_product`, and lost 0.033 to the sign flip.
An attacker moves to `oppose:factor=0.4`, which is paid and costs 0.013, or 0.026 on seed 2 with censors. Nothing was tried against `alie` and the noisy `mix` on the GPT.

A harder tuning case, with lone languages among 10 labs, showed that the older direction check refuses such a lab in 7 to 10% of the rounds: once it is excluded,
the momentum turns against it. The new check matched none of those updates at the recorded node. This is not fixed.

## Both matrices at 600 full nodes

A round of 600 labs and 420 auditors was estimated at over a core-minute, and the attack matrix has 1,558 rounds. Auditors with one home stripe cannot share their work, because
each has its own secret. Fewer labs keep every auditor real, and take 4 core-seconds per round. The history of samples is cut to the three rounds of 600 labs,
since that is where an earlier fault hid. The run does not show the effect of searching among 600 sources.

The attack matrix does not hold in every row. Label flips (+0.116) and late sign flips (+0.043) cost the same on a fixed ring of 30, so the cause is the model of 340,000
parameters and not the topology; commit 59d49de loses 0.121 to the same label flip. Late noise is paid in full with a sample of 83 blocks, and not at all with 256.
The honest matrix misses one row: `lora`, forced into 5 stripes, accepts 636 of 640, and 637 with the earlier checks and aggregate.

## Replay history

| Option | Why not |
|---|---|
| Write digests before endorsing | Survives a power loss, but not a lost disk |
| Merge digests from peers | A false digest is harmless, but a node knows only its own stripes, which change |
| Digests in the model state | 48 MB after four weeks, or a window |
| Digests in the results, with a hash chain | Needs a log, a transfer and results of variable size |
| **A fingerprint in the payload hash** | Chosen. The certified tables are the history. The hash's collision bound falls from 2^128 to 2^104 |

The fingerprint is a sum over blocks, because a digest of one piece changes with the stripe count, which a roster change can alter.

## Drawn holders

An attacker needs honest values on only 13 of 64 home stripes for a majority of approvals. But it also needs endorsements of every
stripe, and a node that has refused gives none. So the nodes that approve end up fetching the stale pieces too. They keep a 256-bit sketch of
every piece that they see, and refuse the repeat in the next round. Fetching the previous round's pieces while idle was not needed.

## CPU

One core, 600 updates, 256 rounds of history, single runs. Only the flush is on the critical path.

| | Plain Go | With four AVX-512 kernels |
|---|---|---|
| 40M parameters, drawn holders | 1.03 s, of which the flush 188 ms | 0.49 s; 44 ms |
| 10,000 parameters | 0.98 s; 87 ms | 0.19 s; 13 ms |
