# The PyTorch client

## Problem

A lab should join with its own loop and at most five added lines, and the loop must not wait for I/O on a 162 MB model.

## Design

`Lab(model, optimizer)` registers a post-step hook, so the loop gains an import, a constructor and `close()`. The training
thread only copies parameters. One background thread computes the update, uploads it, polls the deadline and downloads the
next model. With DistributedDataParallel, rank 0 decides and sends two integers per step over a separate gloo group, so
that no rank waits for its GPU.

Measured at 40.5M parameters on loopback, one thread, medians of six runs of four labs on a busy machine:

| Step | Seconds | Thread |
|---|---|---|
| Copy parameters out, and in | 0.01 each | training |
| Subtract and encode as safetensors | 0.24 to 0.32 | background |
| Upload, until the node has signed | 0.17 to 0.20 | background |
| Download | 0.29 to 0.32 | background |
| Parse | 0.01 to 0.09 | background |

The first row is one memory copy, so nothing is left to gain in the loop. The rest is under 1 s in each direction, which
seemed not to justify avoiding the copies of `safetensors.torch`. See "Transfers without copies".

Wrong guess: that the download was slow because the response is chunked and Python joins the chunks. With a
`Content-Length`, three alternating runs gave 0.29, 0.29 and 0.32 s against 0.29, 0.30 and 0.32 s. The change was dropped.

## What failed

- **One slow step cost more than one round.** To publish in time, the client predicted the next step's duration as a
  maximum that decays by 1% per step. In a test the trainer paused for a whole round. The next round then published after
  its first step, and was rejected. The remembered maximum is now capped at an eighth of the period.
- **A restarted trainer trained on a round that it had already published.** Its steps were then dropped. It now waits.
- **The audit rejected honest labs of a real model.** From a shared random start, honest first-round updates of the GPT
  have pairwise cosines of 0.87 to 0.90, above the copy threshold of 0.85. Eight honest labs passed, but with three honest
  labs and one that sent -10 times its update, two honest labs were rejected in round 1, and the poisoner was accepted in
  round 2. After the audit was changed, the same run rejects only the poisoner, in every round.
- **The example fell behind retention.** It evaluated every round's model, rounds took under a second, and the node had
  pruned round 19 before it was read. It now evaluates the newest model only.
- **Two suspended uploads could block publishing for 20 minutes**, because each held one of the server's two upload slots
  until the request timeout. Found by reading; a transfer now ends after 30 s without progress.

## Transfers without copies

The background work was not free: `safetensors.torch.save` and `load` hold the interpreter lock while they copy.
`benchmarks/measure_client.py` at 40M parameters, medians of four rounds, client and four nodes on three cores:

| Client | Longest pause of another thread | CPU per round | Publishing step |
|---|---|---|---|
| Library calls, three runs | 138, 125, 165 ms | 0.87, 0.73, 1.02 s | 2.1, 1.8, 2.4 s |
| Views into reused buffers, alternating with them | 12, 11, 12 ms | 0.28, 0.38, 0.38 s | 1.6, 2.1, 2.3 s |

The nodes dominate the last column, so it shows no clear gain. Reading into one new allocation per round was not enough:
the download still took 0.64 to 0.75 s of system time, for the first touch of 160 MB. A buffer is now reused once a
finalizer shows that its tensors are gone. Two alternating buffers would be wrong, because the background thread can be
several rounds ahead of a slow trainer. The encoder's share of the gain was not measured separately.

## Buffers

Treating buffers like parameters is wrong. With an outer rate of 0.7 and momentum of 0.9, a BatchNorm variance reached -0.03
in two rounds, and a constant mask picked up quantization noise. Keeping them local was wrong too: the exported model had
the initial statistics. Buffers now have the kind `averaged`. Accuracy in `test_models.py`, after 12 rounds of 6 steps:

| Buffers | Mode | Exported model | A lab's own copy |
|---|---|---|---|
| Local | blocking | 17.8% | 98.8% |
| Averaged | blocking | 98.1% | 98.8% |
| Local | overlap | 26.5% | 97.8% |
| Averaged, and overwritten by each model | overlap | 90.1% | 92.3% |
| Averaged, and rebased within the range of the two values | overlap | 96.8% | 98.0% |

The remaining point is probably that the statistics describe the weights before the outer step. Averaged values travel
uncompressed, so `save_model` marks only buffers of up to 16,384 values: a table of 5,000 x 512 positions would add 10 MB to
every update. The client warns if training changes a buffer that is not averaged.

## Training stacks

| Problem | Rejected | Chosen |
|---|---|---|
| A subclass that calls `super().step()` fires the hooks twice | A depth counter, which stays wrong after an exception in a closure | Count the `step` frames on the stack. The hook costs 14 to 17 microseconds instead of 3 to 8 |
| A checkpoint overwrites the certified weights | Tensor version counters, which also change when a loop clamps a weight; any `load_state_dict`, which also swaps in an average for evaluation | Checksums, compared only before the first step and after a `load_state_dict` |
| `save_pretrained` splits and renames tensors | A table per architecture | Apply the library's conversion to tensors of element indexes, once |
| FSDP2 | A full state dict, which needs the whole model a second time | Gather one tensor at a time. DDP uses the same code |
| One NaN excluded a lab for good | Checking only the update: the rebase and Adam's moments both carry it on | Drop the steps after a refused update, check the rebase, and reset state that is not finite |

Transformers 5.17 cannot resume several CPU ranks from its own optimizer checkpoint, so that test resumes with one.

## The independent checker

`jinhollow_verify` was written from `docs/internals/protocol.md` without reading the Go `certificate` package. Writing it showed seven
gaps in the document, since closed: the shape of a transition's statement, the order of a proof, unknown keys, an absent
amendment, which config judges evidence, origins of removed members, and whether amendment text is normalized. It then
accepted the documents of a running network at the first attempt, roster change and fork evidence included.

It verifies Ed25519 in plain Python, about 60 lines, because OpenSSL and libsodium refuse signatures that ZIP-215 accepts.
A member could otherwise put one into a certificate and make the checker disagree with the nodes.
