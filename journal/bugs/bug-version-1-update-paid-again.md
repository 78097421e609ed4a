# An update of release 0.2.0 is paid once more after the upgrade

Status: specified as a limit in [the rules of the scores](../../docs/internals/scoring.md#anomalies)

**Found by** a model-run tester of the operator's tools, after a rollback. It needs none.

**Symptom.** With real processes and the built-in model, four labs published the values of a round of 0.2.0 again under version 4. All were accepted. The next repetition was refused.

**Cause.** The tables of version 1 have no fingerprints, so the check uses each node's log of keyed digests of one piece. Blocks of version 1 span tensors, and later ones do not. If a
tensor other than the last has a size that is no multiple of 64, the same values give other pieces. Another stripe count or `update_bits` does so too. Release 0.3.0 has the same check.

**Why no general fix is possible.** A check can use only what release 0.2.0 kept of an update. It deleted the payloads, and the sketches after `sketch_rounds` (256). What remains is the table's payload hash and each node's keyed digest.
Both are SHA-256 hashes of the old encoding, so they match only a bit-exact reconstruction. The new pieces do not determine one, because both encodings round, with other block boundaries and scales.
An attempt decoded the new pieces, and encoded them in the old layout. The update had 4,194,304 Gaussian values, and the digested piece 140,000 of them:

| Blocks are shifted by | Levels that differ from the old ones | Entropy of an old level, given the new value and the true old scale | Candidates for the piece |
|---|---|---|---|
| 0 values | 0% | 0 bits | 1 |
| 1 value | 0.7% | 0.019 bits | About 2^2,600 |
| 32 values | 10.3% | 0.29 bits | About 2^40,000 |

So if the blocks are shifted, no node can recognize an update whose sketch had expired before the upgrade. A rule that refuses it refuses the same bytes from a lab that has never published them. Three partial fixes were considered, and not built:

| Option | Why not |
|---|---|
| The lab's own node encodes each upload in the old layout too | Only that node sees the unrounded values, and a replayer controls it |
| Compare with the sketches of version 1 | They cover only the last 256 rounds, and have no samples. A sketch alone cannot tell a replay from honest updates at a cosine of [0.998](bug-slow-lab-refused-as-replay.md), or from [a later epoch](bug-later-epochs-refused-after-restart.md) |
| Keep the old layout in upgraded networks | Release 0.3.0 has already changed it, and a vote on `update_bits` changes the pieces again |

**Bound.** Each old update is paid at most once more, because its new fingerprint is then in a certified table. A noisy replay older than `sketch_rounds` [earns the same](../../docs/internals/scoring.md#anomalies) in any version.

**Since protocol version 5,** the digest log of version 1 is [deleted](../reputation.md#the-audit), with its tests, so this holds for every update of release 0.2.0. The bound is the same.

**What the argument leaves out.** It does not cover the first row of the table: with unshifted blocks the old encoding can be rebuilt, and compared with the payload hashes in the tables of version 1.
Nor was the deletion of the digest log and the sketches forced, although a migrated directory cannot get them back. A check of that row would stop only exact copies, while an altered replay of the same age is paid in every version. So it is not built.

**Test.** `TestUpdateOfVersion1IsAcceptedAtMostOnceMore` checks the bound, for other labs and after a restart too.
