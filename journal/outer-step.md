# The defaults of the outer step

## Problem

The defaults were a rate of 0.7 and a momentum of 0.9. In a simulation of 8 labs and 121,000 parameters they needed 40 to 85% more
steps than (1.0, 0.5), and 15% more in one longer run. More labs make the mean less noisy, and a longer run gives momentum more time,
so the order could have been reversed at a larger size.

## Options

A GPT of 2.2M parameters, 32 labs and 100 rounds of 16 steps, through the codec, audit and aggregate. Held-out loss in nats per byte,
for seeds 1 / 2:

| Rate, momentum | Round 10 | Round 50 | Round 70 | Rounds 97 to 100 |
|---|---|---|---|---|
| **1.0, 0.5** | 2.320 / 2.268 | 1.789 / 1.743 | 1.636 / 1.615 | 1.508 / 1.495 |
| 1.0, 0.7 | 2.415 / 2.368 | 1.876 / 1.821 | 1.726 / 1.665 | 1.565 / 1.509 |
| 1.0, 0.8 | 2.471 / 2.421 | 1.987 / 1.947 | 1.849 / 1.823 | 1.678 / 1.643 |
| 0.7, 0.9 | 2.389 / 2.357 | 1.978 / 1.970 | 1.851 / 1.856 | 1.696 / 1.704 |
| 1.0, 0.9 | 2.542 / 2.524 | 2.155 / 2.105 | 2.031 / 2.008 | 1.917 / 1.872 |

(1.0, 0.5) reaches the old default's final loss near round 58, so that needs about 70% more rounds. *Wrong guess:* that 32 labs would
favour a higher momentum. A momentum of 0.7 is catching up at round 100 and may win in a much longer run; a network can vote for it. No
momentum below 0.5 was tried here. In the small simulation 0.3 needed 12% more steps.

## Why the `diloco` baseline did not reproduce

The documented losses were 1.910, 1.898 and 1.978. The same command in another checkout gave 1.969, 1.906 and 2.058.

The default text was every top-level module of Python's standard library. Two of them, `_sysconfigdata*`, contain the installation path
366 times, and the environment is installed inside the checkout. They sort before most of the text, so each character of the path moved
every shard, batch and held-out document by 366 bytes. With seed 1 and only that path replaced:

| Path length | 20 | 24 | 28 | 34 | 40 |
|---|---|---|---|---|---|
| Loss | 1.933 | 1.934 | 1.941 | 1.927 | 1.907 |

One trained model scored 1.909 to 1.948 on the held-out sets of lengths 10 to 49. This covers the documented 1.910, but not quite the
1.969: neither checkout's path, PyTorch build or CPU was recorded. The text now leaves those modules out. The honest matrix reads its
texts from files, and its runs gave the same loss to four decimals on different machines.
