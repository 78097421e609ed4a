# A lab that repeats its batches is refused once their samples have expired

Status: fixed

**Found by** a model-run tester of the audit on real models, from reading.

**Symptom.** A lab that reads its data in a fixed order was refused as `replay` if an epoch was longer than the samples reach back: 3 rounds with 600 labs, and 168 with 10.
On 40 real nodes, three labs with epochs of 47 rounds lost all 24 updates of their second epoch.

**Cause.** Of an older update a node had only a sketch, which gives the cosine and nothing about the difference.

**Failed attempts.** The honest lab had a cosine of 0.82 to its previous epoch. A replay with noise of 0.7 times its norm has the same, so any bound that passes the one pays the other.
Samples of 256 rounds do not fit in memory.

**Fix.** The sample files stay on disk for `sketch_rounds`. If an update matches an old sketch, the node reads the samples of its six nearest sources, verifies each against its sketch, and
regresses on them. A strong signal in the innovation lifts the refusal. Without the samples it stands. The same 40 nodes then refused no update.
This covers long epochs only. [Short epochs](bug-fixed-order-with-short-epochs.md) are still refused, by another check.

**Attacks,** with the samples of three rounds in memory, before and after:

| Attack | Built-in model, 40 labs, 24 rounds, seed 503, worst condition | GPT of 1M parameters, 10 labs, seed 521 |
|---|---|---|
| `replay:noise=0.3:age=4` | 0%, 0% | 2 of 87, the same |
| `replay:noise=0.7:age=4` | 0%, 0% | 11 of 87, the same |
| `replay:noise=1:age=4` | 0%, 0% | Not run |
| `mix:age=4` | 6.4%, 6.1% | Not run |

No honest update was lost in these runs.

**Cost.** Up to 8 kB of disk per lab and round on a full node: 1.3 GB at 600 labs. The matrices keep those files in memory, so long runs with `--full-nodes 600` need gigabytes more.
Rounds whose samples an older binary has deleted are judged as before.

**Test.** `TestLabWithAFixedDataOrderIsApprovedAfterItsSamplesExpire` and `TestReplaysOfExpiredSamplesAreRefused`.
