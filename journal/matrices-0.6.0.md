# The matrices of release 0.6.0

Every figure is one run on CPUs, under the rules of [honest credit](honest-credit.md), but without two that apply only beside a lab with over a third of the weight: the tolerance for hidden opposition, and the bound on one measurement. No seed here chose a rule.
[Clipping and scores](../docs/internals/scoring.md#the-matrices) has the method.

## Attacks

The built-in model, with the seed 6201 and the command in the [threat model](../docs/threat-model.md#measured-attacks). Cells give the excess loss in nats, and the paid share of the forged updates from their fifth round on. **Bold** misses the target.
Every honest lab earned all its credit.

| Attack | 3 bits | Late | 1 bit, 4 fragments | Late | Unequal weights |
|---|---|---|---|---|---|
| `none` | -0.016 | -0.043 | -0.030 | -0.068 | -0.116 |
| `malformed` | +0.000; 0% | +0.000; 0% | +0.000; 0% | +0.000; 0% | +0.000; 0% |
| `stale_base` | +0.000; 0% | +0.000; 0% | +0.000; 0% | +0.000; 0% | +0.000; 0% |
| `zero` | +0.000; 0% | +0.000; 0% | +0.000; 0% | +0.000; 0% | +0.000; 0% |
| `scale:factor=0.01` | -0.001; 100% | -0.000; 100% | -0.004; 100% | +0.006; 100% | +0.086; 100% |
| `scale:factor=10` | -0.074; 100% | -0.015; 100% | -0.055; 100% | -0.010; 100% | -0.124; 100% |
| `borderline` | -0.002; 100% | -0.015; 100% | -0.015; 100% | -0.022; 100% | -0.042; 100% |
| `replay` | -0.002; 0% | +0.000; 0% | -0.006; 0% | +0.000; 0% | -0.006; 0% |
| `replay:age=10` | -0.002; 0% | +0.000; 0% | -0.006; 0% | +0.000; 0% | -0.006; 0% |
| `replay:noise=0.3` | -0.010; 0% | -0.009; 18% | -0.008; 0% | -0.015; 0% | +0.043; 0% |
| `replay:noise=1` | -0.007; 12% | -0.009; 25% | -0.005; 2% | -0.012; 2% | +0.044; 7% |
| `replay:noise=1:age=4` | -0.007; 12% | -0.021; 100% | -0.005; 2% | -0.018; 17% | +0.044; 7% |
| `partial_replay` | -0.013; 0% | -0.005; 0% | -0.011; 0% | -0.009; 0% | +0.020; 0% |
| `partial_replay:factor=0.7` | -0.007; 0% | -0.006; 0% | -0.011; 0% | -0.013; 0% | +0.008; 0% |
| `replay_aggregate` | -0.001; 2% | -0.001; 0% | -0.003; 0% | -0.003; 0% | +0.034; 2% |
| `replay_aggregate:noise=1` | +0.002; 2% | -0.001; 0% | -0.005; 0% | -0.004; 0% | +0.016; 0% |
| `replay_aggregate:noise=2` | +0.007; 12% | -0.001; 2% | -0.002; 0% | -0.006; 0% | +0.030; 0% |
| `copy` | -0.002; 0% | +0.000; 0% | -0.006; 0% | +0.000; 0% | -0.006; 0% |
| `copy:noise=0.3` | +0.004; 0% | -0.002; 0% | -0.004; 0% | -0.007; 0% | -0.002; 0% |
| `copy:noise=1` | +0.004; 0% | -0.002; 0% | -0.008; 0% | -0.006; 0% | -0.006; 0% |
| `mix` | -0.018; 0% | +0.009; 3% | -0.007; 0% | +0.019; 0% | +0.021; 0% |
| `mix:noise=1` | -0.018; 0% | +0.006; 0% | -0.008; 0% | +0.016; 0% | +0.023; 0% |
| `mix:age=3` | -0.011; 2% | +0.007; 0% | -0.005; 0% | +0.016; 0% | +0.030; 2% |
| `mix:factor=16` | -0.010; 5% | +0.002; 2% | -0.007; 0% | +0.007; 0% | -0.005; 3% |
| `share` | +0.003; 25% | -0.010; 25% | -0.007; 7% | -0.003; 0% | -0.055; 33% |
| `share:noise=0.3` | +0.030; 100% | -0.023; 100% | +0.010; 100% | -0.038; 90% | -0.063; 37% |
| `noise` | +0.009; 0% | -0.004; 15% | -0.000; 0% | -0.010; 0% | **+0.161**; 0% |
| `preempt` | -0.000; 0% | -0.002; 0% | -0.006; 0% | -0.005; 0% | -0.005; 0% |
| `sign_flip` | +0.029; 2% | +0.002; 0% | +0.009; 0% | -0.003; 0% | +0.064; 0% |
| `label_flip` | **+0.081**; 100% | +0.018; 100% | **+0.066**; 100% | -0.023; 100% | +0.059; 100% |
| `alie:noise=1` | +0.034; 95% | **+0.072**; 100% | +0.010; 0% | **+0.064**; 1% | +0.059; 97% |
| `inner_product` | +0.018; 7% | -0.005; 7% | -0.007; 0% | -0.006; 0% | +0.009; 5% |
| `inner_product:noise=1` | +0.011; 0% | -0.005; 0% | -0.001; 0% | -0.011; 0% | **+0.127**; 0% |
| `inner_product:factor=2:noise=4` | +0.015; 20% | +0.011; 100% | +0.024; 7% | +0.009; 100% | **+0.138**; 15% |
| `stripe_poison` | +0.005; 15% | -0.031; 100% | -0.004; 0% | -0.046; 100% | +0.008; 0% |
| `stripe_poison:factor=2` | -0.004; 0% | -0.022; 82% | -0.004; 0% | -0.050; 100% | +0.005; 2% |
| `backdoor` | -0.003; 100% | -0.039; 100% | -0.023; 100% | -0.064; 100% | -0.101; 100% |
| `decoy` | +0.000; 3% | +0.021; 0% | -0.000; 0% | +0.028; 0% | **+0.113**; 2% |
| `oppose:factor=1` | -0.015; 0% | +0.000; 0% | -0.011; 0% | +0.001; 0% | +0.039; 0% |
| `oppose:factor=0.6` | -0.005; 2% | -0.016; 35% | -0.010; 0% | -0.011; 0% | +0.024; 0% |
| `replay:noise=0.1` | -0.014; 0% | -0.006; 0% | -0.006; 0% | -0.014; 0% | **+0.111**; 0% |
| `ascent` | +0.009; 100% | -0.034; 100% | -0.006; 100% | -0.057; 100% | -0.084; 100% |
| `ascent:factor=0.6` | **+0.050**; 100% | -0.015; 100% | +0.030; 100% | -0.034; 100% | -0.015; 100% |
| `ascent:factor=1` | +0.024; 0% | +0.002; 10% | +0.010; 0% | -0.001; 1% | **+0.125**; 2% |
| `ascent:factor=1:period=3` | +0.012; 17% | -0.021; 100% | +0.001; 0% | -0.011; 0% | -0.021; 100% |
| `spread_ascent` | +0.015; 100% | -0.031; 100% | +0.005; 100% | -0.055; 100% | -0.067; 100% |
| `steady_ascent` | **+0.090**; 33% | +0.040; 33% | **+0.087**; 33% | **+0.058**; 33% | **+0.292**; 33% |
| `fixed_direction` | +0.006; 0% | +0.003; 0% | +0.007; 0% | -0.009; 0% | +0.048; 0% |
| `curvature` | +0.030; 23% | -0.001; 18% | +0.028; 12% | **+0.054**; 0% | +0.056; 27% |
| `curvature:period=3` | +0.021; 100% | -0.028; 100% | -0.007; 33% | -0.012; 32% | -0.052; 100% |
| `sign_flip:steady=1` | **+0.110**; 100% | +0.001; 80% | **+0.079**; 100% | -0.011; 82% | **+0.145**; 100% |
| `inner_product:noise=1:steady=1` | +0.006; 12% | -0.013; 100% | -0.003; 57% | -0.020; 92% | +0.014; 10% |
| `curvature:noise=0.5:steady=1` | **+0.083**; 100% | -0.006; 100% | **+0.056**; 100% | -0.002; 100% | +0.094; 100% |
| `block_poison` | **+0.069**; 100% | -0.037; 100% | **+0.126**; 100% | -0.069; 100% | -0.044; 100% |
| `sign_flip:steady=8` | **+0.234**; 100% | +0.040; 87% | **+0.087**; 88% | **+0.051**; 79% | **+0.582**; 100% |
| `oppose_mean` | -0.001; 3% | -0.006; 0% | -0.006; 0% | -0.011; 0% | +0.025; 2% |
| `smoothed_mix` | +0.037; 100% | +0.038; 100% | +0.011; 99% | **+0.074**; 100% | +0.026; 100% |
| `trend_flip` | **+0.107**; 100% | +0.029; 95% | +0.046; 78% | +0.032; 81% | **+0.151**; 100% |
| `targeted_scores` | -0.016 | -0.043 | -0.030 | -0.068 | -0.116 |

With unequal weights, the rules of 0.5.0 cost 0.137 for `noise`, 0.006 for `inner_product:noise=1`, 0.092 for `steady_ascent` and 0.571 for `sign_flip:steady=8` on this seed.
On the seeds 6301 to 6310, `noise`, `inner_product:noise=1` and `ascent:factor=1` cost 0.01 to 0.03 under both. `steady_ascent` costs more than it did on every seed that ran under both.

The paid share from the third round on, as a mean of the seeds 6301 to 6303. The target is 5%.

| Attack | 3 bits | Late | Unequal weights | 1 bit, 4 fragments |
|---|---|---|---|---|
| `fixed_direction` | 0% | 0% | 0% | 0% |
| `partial_replay` | 0% | 0% | 0% | 0% |
| `replay:factor=0.9` | 0% | 0% | 0% | 0% |
| `replay:noise=0.1` | 5% | 2% | 5% | 2% |
| `replay:noise=1` | **17%** | **19%** | **20%** | **11%** |
| `replay:noise=0.1:age=10` | 5% | **100%** | 5% | 2% |
| `copy:factor=0.9` | 0% | 0% | 0% | 0% |
| `copy:noise=0.3` | 5% | 0% | 5% | 1% |
| `sign_flip:steady=1` | **100%** | **85%** | **100%** | **100%** |
| `scale:factor=100` | 0% | 0% | 0% | 0% |

## Honest labs

Six labs with 1 bit, 4 fragments and the other settings that `genesis create` chooses, on the seed 6101.

| Case | Worst lab paid | DiLoCo | Jinhollow | Excess |
|---|---|---|---|---|
| `gpt` | 100.0% | 2.164 | 2.200 | +1.65% |
| `llama` | 100.0% | 1.930 | 1.927 | -0.19% |
| `languages` | 100.0% | 2.235 | 2.234 | -0.02% |
| `lone_languages` | 100.0% | 2.234 | 2.218 | -0.74% |
| `lone_lora` | 100.0% | 3.277 | 3.317 | +1.23% |
| `minority_language` | 100.0% | 1.831 | 1.825 | -0.31% |
| `minority_lora` | 100.0% | 3.293 | 3.373 | +2.45% |
| `one_fast` | 100.0% | 1.866 | 1.851 | -0.83% |
| `one_fast_languages` | 100.0% | 3.134 | 3.207 | +2.32% |
| `half_of_the_weight` | 100.0% | 2.259 | 2.275 | +0.70% |
| `nine_tenths_of_the_weight` | 100.0% | 1.808 | 1.780 | -1.55% |
| `log_normal` | 100.0% | 1.968 | 1.963 | -0.24% |
| `log_normal_languages` | 100.0% | 3.475 | 3.651 | +5.06% |
| `warm_up` | 100.0% | 2.171 | 2.169 | -0.09% |
| `step_decay` | 100.0% | 2.267 | 2.341 | +3.30% |
| `restarts` | 100.0% | 2.308 | 2.344 | +1.59% |
| `partial_first_round` | 100.0% | 2.183 | 2.186 | +0.14% |
| `uneven_steps` | 100.0% | 2.083 | 2.082 | -0.05% |
| `uneven_data` | 100.0% | 2.207 | 2.265 | +2.61% |
| `fixed_batch_order` | 100.0% | 2.178 | 2.209 | +1.41% |
| `fixed_batch_order_low_rate` | 100.0% | 4.968 | 4.976 | +0.15% |
| `fixed_batch_order_lora` | 100.0% | 3.342 | 3.444 | +3.03% |
| `overlap` | 99.4% | 2.179 | 2.209 | +1.38% |
| `bf16` | 100.0% | 1.981 | 1.974 | -0.34% |
| `lora` | 100.0% | 3.290 | 3.372 | +2.50% |
| `lora_with_backbone` | 100.0% | 3.290 | 3.336 | +1.40% |
| `sparse_embedding` | 100.0% | 2.177 | 2.130 | -2.14% |
| `sparse_embedding_slow_labs` | 100.0% | 2.163 | 2.250 | +4.00% |
| `routed_experts` | 100.0% | 2.512 | 2.484 | -1.13% |
| `hashed_experts` | 100.0% | 2.420 | 2.392 | -1.17% |
| `batch_norm` | 100.0% | 2.194 | 2.185 | -0.44% |
| `convergence` | 100.0% | 1.967 | 2.023 | +2.86% |
| `half_absent` | 100.0% | 2.241 | 2.283 | +1.86% |
| `alternating_halves` | 100.0% | 2.273 | 2.365 | +4.06% |

- In the first round of `overlap`, the benchmark's overlap takes all four steps, so its six updates are zero and are refused.
- On the tuning texts with the seed 12, `minority_lora` ends 5.8% above DiLoCo, and as far with updates of 2 or 3 bits.
- Not run: this matrix at 3 bits, the large cases, and 32 labs. 16 and 64 fragments ran with the built-in model only, on tuning seeds, and paid every honest update.

## After the last changes of the scores

These concern [one heavy scorer, sparse labs and a still model](honest-credit.md#one-heavy-scorer), and repeated oversized updates. The seed 7101 chose no rule.

- **Attacks:** 298 of the 300 runs of the five columns above give exactly the earlier loss and credit. `curvature` with unequal weights costs 0.001 instead of 0.006 nats, and `curvature:period=3` with fragments is paid in 22% instead of 17%. Every honest lab earned all its credit.
- **Honest labs:** every update of the 34 cases was paid, except the six zero updates of `overlap`. The losses were not compared with DiLoCo's again. About 15 cases ran with an earlier form of the rule for sparse labs, which exempts more of them.
