# Training with releases 0.3.0 and 0.4.0

These runs precede the reputations, and are of release 0.4.0 unless a section says otherwise. All are from CPUs (AMD EPYC), and losses are on held-out text, in nats per byte.
[Training](../docs/training.md) has the current figures.

## Unequal labs

A GPT of 1M parameters, 3 bits, 40 rounds; the loss is the mean of the last four. The median lab takes 16 steps per round, and shards are in proportion to compute.
The weighted mean is float32 DiLoCo with the same outer step, and the fastest lab alone has its whole text. The targets are 1% above the former and 0.02 above the latter.

| Labs | Seeds | Weighted mean | Jinhollow | Fastest lab alone |
|---|---|---|---|---|
| One of five 8 times faster | 512, 513 | 1.810 | 1.810 (-0.1%, +0.2%) | 1.862 |
| The same on three texts | 512 | 2.800 | 2.816 (+0.6%) | 3.168 |
| 16 with log-normal speeds | 511 | 1.800 | 1.801 (+0.1%) | 1.869 |
| The same on four texts | 511 to 514 | 2.349 | 2.413 (**+2.7%**; -3.2 to +11.0%) | 4.834 (seed 511) |
| 32 with log-normal speeds | 511 | 1.721 | 1.731 (+0.6%) | 1.820 |
| The same on four texts | 511 | 2.165 | 2.167 (+0.1%) | 4.867 |

The fourth row misses its target. Its loss moves by up to 0.3 from one round to the next, and by up to 0.2 under the weighted mean, so four seeds do not tell whether the gap is real.

**If one lab has over half of the weight,** as in the first two rows, `genesis create` and `roster weights --propose` choose `outer_rate = 0.7`. At the usual rate of 1 the first row ends
0.046 above that lab alone (seed 511). Weights that are proposed with `roster propose --weight` need `--set outer_rate=0.7` beside them. A lab with a third of the weight sets
the size of each step alone, and without one that has over half, the model does not move.

```sh
python/benchmarks/honest_matrix.sh --output-directory unequal --autocast --cases one_fast@1m one_fast_languages@1m --labs 5 --seeds 512
python/benchmarks/honest_matrix.sh --output-directory unequal --autocast --cases log_normal@1m log_normal_languages@1m --labs 16 32 --seeds 511
```

## Update width

| `update_bits` | 3 | 2 | 1 |
|---|---|---|---|
| An update of 40M parameters | 15.6 MB | 10.6 MB | 5.6 MB |
| A GPT of 2.2M parameters, 32 labs, 100 rounds; seeds 301 to 303 | 1.503 | +1.6% (1.3 to 2.2) | +4.1% (one seed) |

```sh
python/benchmarks/honest_matrix.sh --output-directory bits-2 --texts .tools/texts/large --cases gpt_2m --labs 32 --seeds 301 --set update_bits=2
```

## Honest matrix

```sh
python/benchmarks/honest_matrix.sh --output-directory matrix    # about 20 core-hours; select with --cases, --labs, --seeds and --set
```

Each case trains byte-level PyTorch models for 40 rounds of 16 AdamW steps, twice on the same batches: through the codec, one auditor
per full node and the aggregate, and with float32 DiLoCo and a plain mean. There is no network. The script fetches German, Perl, C and Russian
text with `apt-get download`. `NAME@1m` is a case with the GPT of 1M parameters; the others have about 120,000.
The former ran with `--autocast`, which takes 40% off a step on a CPU with AVX-512 BF16.

The table is at 3 bits.

| Cases | Labs | Seeds | Loss above DiLoCo, seed 511 |
|---|---|---|---|
| `@1m`: `gpt`, `languages`, `warm_up`, `step_decay`, `restarts`, `partial_first_round`, `uneven_steps`, `uneven_data`, `half_absent`, `alternating_halves` | 6 | 514 | Not measured |
| `overlap@1m` | 6 | 511 | -0.9% |
| `llama`, `bf16`, `batch_norm`, `sparse_embedding`, `routed_experts`, `hashed_experts`, `lora`, `lora_with_backbone` | 6 | 511 | -1.3 to +0.3% |
| `minority_language@1m`: just under a third share a language | 7, 16 | 511, 514 | -0.9%, +1.1% |
| `minority_lora` | 10 | 511, 514 | -0.1% |
| `lone_languages@1m`: three labs are each alone with a language | 10, 16 | 511, 514 | +1.1%, **+6.0%** |
| The same | 32 | 514 | Not measured |
| `lone_lora` | 10 | 511, 514 | **+2.5%** |

The loss counts each language equally, so in the `lone` rows three labs supply three quarters of it.
`convergence`, which runs 200 rounds, accepted 2,398 of 2,400 updates of 6 labs and ended 0.3% below DiLoCo (seeds 515 and 516).

### Striped models

These models have 1 to 2M parameters, most of them in tables of 16,001 hashed trigrams, and train for 20 rounds of 8 steps. The adapter is the case `lora` with `--set stripes=12`.
Six labs trained each, with the seed 601, or 602 for the adapter and for drawn holders. The loss is at most 0.06% above DiLoCo's.

```sh
python/benchmarks/honest_matrix.sh --output-directory striped --labs 6 --seeds 601 \
  --cases vocabulary tied_vocabulary deep_tied_vocabulary embedding_mlp    # add --full-nodes 600 for drawn holders
```

## 40M parameters

Six labs trained a Llama of 39.9M parameters and 32,000 tokens through real nodes for 12 rounds, on Python source, with AdamW and a weight decay of 0.1. All 72 updates were
accepted, and every round moved the model. With 16 steps of 256 tokens per round, the held-out loss fell in every round, from 10.45 to 5.83 nats per token.
With 6 steps of 128 tokens, it fell to 6.96 in 11 rounds, and rose to 7.01 in the last.

The rest of this section and the next are of release 0.3.0, whose steps equal those of 3 bits and equal weights.

Eight labs trained a GPT of 40.5M parameters through real nodes for 20 rounds, each on its own range of the four texts. All 160 updates
were accepted, and the loss fell from 4.17 after round 1 to 2.80. A round had only 8 steps of 256 bytes.

```sh
source python/environment.sh
cat .tools/texts/evaluation/* > all.txt
python python/benchmarks/measure_training.py blocking --size 40m --text all.txt --rounds 20 --steps 8 --batch-size 1 \
  --seed 101 --held-out-count 16
```

## Outer step

A GPT of 2.2M parameters, 32 labs and 100 rounds of 16 steps on 40 MB of English. All 32,000 updates were accepted.

```sh
python/benchmarks/honest_matrix.sh --output-directory outer --texts .tools/texts/large --cases gpt_2m --labs 32 --seeds 1 2 \
  --outer 1.0,0.5 1.0,0.7 1.0,0.8 0.7,0.9 1.0,0.9
```

| `outer_rate`, `outer_momentum` | 1.0, 0.5 (default) | 1.0, 0.7 | 1.0, 0.8 | 0.7, 0.9 | 1.0, 0.9 |
|---|---|---|---|---|---|
| Seed 1 | 1.508 | 1.565 | 1.678 | 1.696 | 1.917 |
| Seed 2 | 1.495 | 1.509 | 1.643 | 1.704 | 1.872 |

## Limits

Three of ten labs that pushed a GPT's biases and norm weights hard looked like a rare language. They were accepted, and cost 0.045 nats.
