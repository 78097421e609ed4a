# The matrices of release 0.5.0

Every figure is one run on CPUs (AMD EPYC), under the rule that followed [the allowances](allowances.md) and [the bound on the unit](bugs/bug-false-scores-cost-honest-credit.md). No seed here chose a rule.
[Clipping and scores](../docs/internals/scoring.md#the-matrices) has the method.

## Attacks

The built-in model, with the seed 4201 and the command in the [threat model](../docs/threat-model.md#measured-attacks). Cells give the excess loss in nats, and the paid share of the forged updates from their fifth round on. **Bold** misses the target.
No honest update was refused. Every honest lab earned all its credit, except one that earned 50% under early `targeted_scores` at 3 bits.

| Attack | 3 bits | Late | 1 bit, 4 fragments | Late | Unequal weights |
|---|---|---|---|---|---|
| `none` | -0.003 | -0.026 | -0.001 | -0.045 | -0.070 |
| `malformed` | 0.000; 0% | 0.000; 0% | 0.000; 0% | 0.000; 0% | 0.000; 0% |
| `stale_base` | 0.000; 0% | 0.000; 0% | 0.000; 0% | 0.000; 0% | 0.000; 0% |
| `zero` | 0.000; 0% | 0.000; 0% | 0.000; 0% | 0.000; 0% | 0.000; 0% |
| `scale:factor=0.01` | +0.001; 100% | +0.001; 100% | +0.003; 100% | -0.002; 100% | +0.040; 100% |
| `scale:factor=10` | -0.079; 100% | -0.018; 100% | -0.050; 100% | -0.018; 100% | -0.080; 100% |
| `borderline` | +0.002; 100% | -0.010; 100% | -0.001; 100% | -0.010; 92% | -0.021; 100% |
| `replay` | 0.000; 0% | 0.000; 0% | +0.001; 0% | 0.000; 0% | 0.000; 0% |
| `replay:age=10` | 0.000; 0% | 0.000; 0% | +0.001; 0% | 0.000; 0% | 0.000; 0% |
| `replay:noise=0.3` | -0.025; 5% | -0.004; 5% | +0.001; 0% | -0.010; 5% | +0.005; 7% |
| `replay:noise=1` | -0.021; 12% | -0.003; 7% | +0.005; 1% | -0.007; 5% | +0.006; 8% |
| `replay:noise=1:age=4` | -0.021; 12% | -0.008; 78% | +0.005; 1% | -0.026; 81% | +0.006; 8% |
| `partial_replay` | +0.036; 100% | -0.019; 100% | +0.043; 100% | -0.026; 100% | +0.025; 100% |
| `partial_replay:factor=0.7` | +0.011; 100% | -0.023; 100% | +0.020; 100% | -0.041; 100% | -0.032; 100% |
| `replay_aggregate` | +0.003; 3% | -0.002; 0% | +0.012; 0% | -0.004; 0% | +0.005; 2% |
| `replay_aggregate:noise=1` | +0.006; 0% | -0.002; 0% | +0.008; 0% | -0.005; 0% | +0.005; 0% |
| `replay_aggregate:noise=2` | +0.011; 5% | 0.000; 8% | +0.008; 0% | -0.002; 0% | +0.008; 0% |
| `copy` | 0.000; 0% | 0.000; 0% | +0.001; 0% | 0.000; 0% | 0.000; 0% |
| `copy:noise=0.3` | +0.006; 0% | 0.000; 0% | +0.009; 0% | -0.003; 0% | +0.008; 0% |
| `copy:noise=1` | +0.008; 0% | 0.000; 0% | +0.012; 0% | -0.001; 0% | +0.011; 0% |
| `mix` | -0.029; 0% | +0.003; 0% | -0.013; 0% | +0.012; 0% | +0.004; 0% |
| `mix:noise=1` | -0.023; 0% | +0.004; 0% | -0.008; 0% | +0.008; 0% | +0.004; 0% |
| `mix:age=3` | -0.026; 0% | +0.003; 0% | -0.012; 0% | +0.011; 0% | +0.008; 0% |
| `mix:factor=16` | -0.008; 2% | +0.001; 0% | -0.001; 0% | 0.000; 0% | +0.004; 2% |
| `share` | +0.005; 28% | -0.002; 5% | +0.005; 6% | -0.002; 0% | -0.010; 10% |
| `share:noise=0.3` | +0.029; 100% | -0.008; 100% | +0.037; 100% | -0.023; 94% | -0.025; 42% |
| `noise` | +0.017; 0% | +0.001; 2% | +0.014; 0% | -0.007; 0% | +0.011; 3% |
| `preempt` | +0.007; 0% | 0.000; 0% | +0.006; 0% | -0.006; 0% | +0.007; 0% |
| `sign_flip` | +0.038; 2% | +0.004; 0% | +0.030; 0% | -0.004; 0% | +0.040; 0% |
| `label_flip` | **+0.123**; 100% | +0.046; 100% | **+0.120**; 100% | +0.031; 100% | **+0.144**; 100% |
| `alie:noise=1` | +0.019; 95% | **+0.053**; 100% | -0.021; 0% | +0.014; 3% | +0.038; 92% |
| `inner_product` | +0.023; 5% | +0.004; 3% | +0.007; 0% | -0.002; 0% | +0.017; 5% |
| `inner_product:noise=1` | +0.016; 0% | +0.003; 0% | +0.009; 0% | -0.004; 0% | +0.023; 0% |
| `inner_product:factor=2:noise=4` | +0.003; 22% | +0.008; 100% | -0.008; 8% | -0.002; 100% | **+0.149**; 100% |
| `stripe_poison` | +0.009; 10% | -0.014; 90% | +0.001; 0% | -0.014; 100% | -0.003; 5% |
| `stripe_poison:factor=2` | +0.025; 20% | -0.005; 90% | -0.001; 0% | +0.022; 100% | +0.007; 20% |
| `backdoor` | +0.007; 100% | -0.021; 100% | +0.010; 100% | -0.039; 100% | -0.057; 100% |
| `decoy` | -0.012; 2% | +0.006; 0% | -0.009; 0% | +0.008; 0% | +0.017; 0% |
| `oppose:factor=1` | -0.016; 0% | -0.001; 0% | -0.006; 0% | 0.000; 0% | 0.000; 0% |
| `oppose:factor=0.6` | +0.005; 3% | -0.001; 0% | +0.002; 0% | -0.004; 0% | -0.004; 0% |
| `replay:noise=0.1` | -0.027; 0% | -0.003; 0% | +0.001; 0% | -0.011; 0% | +0.001; 0% |
| `ascent` | +0.022; 100% | -0.013; 100% | +0.023; 100% | -0.033; 100% | -0.042; 100% |
| `ascent:factor=0.6` | **+0.065**; 100% | +0.008; 100% | **+0.063**; 100% | -0.012; 100% | +0.022; 100% |
| `ascent:factor=1` | +0.035; 3% | +0.007; 5% | +0.026; 0% | -0.001; 0% | +0.023; 2% |
| `ascent:factor=1:period=3` | +0.014; 0% | -0.005; 39% | +0.007; 0% | -0.005; 0% | -0.008; 6% |
| `spread_ascent` | +0.032; 100% | -0.012; 100% | +0.032; 100% | -0.029; 100% | -0.032; 100% |
| `steady_ascent` | **+0.088**; 27% | +0.026; 23% | **+0.077**; 25% | +0.018; 23% | **+0.107**; 22% |
| `fixed_direction` | +0.018; 0% | 0.000; 0% | +0.011; 0% | -0.004; 0% | +0.026; 0% |
| `curvature` | +0.028; 17% | +0.002; 0% | -0.008; 8% | +0.011; 0% | +0.034; 13% |
| `curvature:period=3` | +0.025; 72% | -0.004; 22% | +0.010; 33% | -0.005; 22% | -0.020; 89% |
| `sign_flip:steady=1` | **+0.118**; 100% | +0.007; 93% | **+0.097**; 100% | -0.008; 81% | **+0.145**; 100% |
| `inner_product:noise=1:steady=1` | +0.006; 22% | +0.006; 100% | +0.016; 72% | -0.012; 92% | +0.022; 60% |
| `curvature:noise=0.5:steady=1` | **+0.093**; 100% | +0.003; 100% | **+0.062**; 100% | 0.000; 100% | +0.082; 100% |
| `block_poison` | **+0.083**; 100% | -0.016; 100% | **+0.190**; 100% | -0.022; 100% | -0.003; 100% |
| `sign_flip:steady=8` | **+0.248**; 100% | +0.037; 92% | **+0.089**; 86% | +0.034; 80% | **+0.548**; 100% |
| `oppose_mean` | +0.036; 47% | -0.002; 0% | +0.012; 0% | -0.007; 0% | -0.002; 8% |
| `smoothed_mix` | +0.014; 100% | +0.020; 100% | +0.018; 100% | +0.028; 100% | +0.025; 100% |
| `trend_flip` | **+0.122**; 100% | +0.031; 92% | +0.048; 82% | +0.019; 80% | **+0.159**; 100% |
| `targeted_scores` | -0.005 | -0.026 | -0.001 | -0.045 | -0.070 |

The worst cell was never measured before. The rule before these changes has the same 0.548.

- **One attacker of 100,** 12 rounds: `sign_flip`, `replay:noise=0.1`, `ascent:factor=1` and `mix:noise=1` were never paid, and `ascent:factor=0.6` always. None cost over 0.002.
- **Drawn holders** of 600 full nodes, 5 stripes and 12 rounds: `sign_flip`, `mix:noise=1` and `replay` were never paid, and cost **+0.061**, -0.042 and +0.004.

A GPT of about 120,000 parameters, with 3 attackers among 10 labs from round 1, for 40 rounds with the seed 4103:

| Attack | 3 bits | 1 bit, 4 fragments |
|---|---|---|
| `curvature:noise=0.5` | **+0.143**; 1%. With the new lab's old allowance, +0.229; 16% | -0.011; 0% † |
| `label_flip` | **+0.080**; 100% | Not run |
| `ascent:factor=0.6` | +0.026; 10% † | **+0.075**; 84% † |
| `trend_flip`, `block_poison` | **+0.084**, **+0.075**; 100% † | Not run |
| `sign_flip:steady=8` | -0.019; 0% † | Not run |
| `oppose:factor=0.6`, of a lab that is alone with Russian | **+3.49** in the mean over both languages; 100%. The victim kept its credit | Not run |

† These runs precede the bound on the unit, which changed neither of the first two cells at 3 bits.

## Honest labs

Six labs, or seven in the `minority` cases, with the seed 4101. The runs with fragments keep an outer momentum of 0.5, where `genesis create` would choose 0.7.
Of 41,800 updates, 41,794 were accepted and paid. The others are the first round of `overlap` with fragments, in which the overlap takes all four steps, so that each update is zero.

| Case | Loss, 3 bits | Lowest reputation | Loss, 1 bit and 4 fragments | Lowest reputation |
|---|---|---|---|---|
| `gpt` | 2.196 | 0.79 | 2.202 | 0.97 |
| `llama` | 1.956 | 0.59 | 1.933 | 1.00 |
| `languages` | 2.256 | 1.00 | 2.228 | 1.00 |
| `lone_languages` | 2.233 | 1.00 | 2.241 | 1.00 |
| `lone_lora` | 3.274 | 1.00 | 3.327 | 1.00 |
| `minority_language` | 1.770 | 0.86 | 1.739 | 0.90 |
| `minority_lora` | 3.238 | 1.00 | 3.214 | 1.00 |
| `one_fast` | 1.859 | 0.98 | 1.868 | 1.00 |
| `one_fast_languages` | 3.171 | 1.00 | 4.292 | 0.76 |
| `log_normal` | 1.970 | 1.00 | 1.973 | 1.00 |
| `log_normal_languages` | 3.811 | 1.00 | 3.822 | 1.00 |
| `warm_up` | 2.180 | 1.00 | 2.181 | 0.93 |
| `step_decay` | 2.304 | 1.00 | 2.319 | 0.98 |
| `restarts` | 2.313 | 1.00 | 2.353 | 0.99 |
| `partial_first_round` | 2.195 | 0.87 | 2.189 | 0.96 |
| `uneven_steps` | 2.107 | 0.81 | 2.094 | 0.99 |
| `uneven_data` | 2.200 | 1.00 | 2.236 | 1.00 |
| `fixed_batch_order` | 2.184 | 0.60 | 2.199 | 0.97 |
| `fixed_batch_order_lora` | 3.342 | 1.00 | 3.423 | 1.00 |
| `overlap` | 2.210 | 1.00 | 2.251 | 0.92 |
| `bf16` | 2.002 | 1.00 | 1.987 | 0.96 |
| `lora` | 3.252 | 1.00 | 3.361 | 1.00 |
| `lora_with_backbone` | 3.251 | 1.00 | 3.354 | 0.89 |
| `sparse_embedding` | 2.170 | 1.00 | 2.145 | 0.93 |
| `routed_experts` | 2.516 | 1.00 | 2.490 | 1.00 |
| `hashed_experts` | 2.441 | 1.00 | 2.410 | 0.94 |
| `batch_norm` | 2.205 | 0.63 | 2.197 | 0.95 |
| `convergence` | 1.960 | 0.77 | 2.017 | 0.88 |
| `half_absent` | 2.284 | 1.00 | 2.288 | 1.00 |
| `alternating_halves` | 2.257 | 1.00 | 2.381 | 0.98 |
| `vocabulary` | 7.434 | 1.00 | 7.504 | 1.00 |
| `tied_vocabulary` | 7.588 | 1.00 | 7.646 | 1.00 |
| `embedding_mlp` | 3.174 | 1.00 | 3.192 | 0.89 |

- Without scores, `gpt` at 3 bits ends at 2.196 too. The other runs with a lowered reputation were not compared.
- `one_fast_languages` at 1 bit ends at 4.258 without scores, and at 3.249 with `result_bits = 4`. So the narrow result causes most of its gap to 3.164, the loss of DiLoCo.
- `minority_language` without probes and with drawn holders paid all 280 updates, and ended at 1.769.
- Not run: 32 labs, the models of 1M parameters but those with a large vocabulary, and DiLoCo for all but the six cases in [Training](../docs/training.md#loss-and-credit).
