# An update of release 0.2.0 is paid once more after the upgrade

Status: open

**Found by** a model-run tester of the operator's tools, after a rollback. It needs none.

**Symptom.** With real processes and the built-in model, four labs published the values of a round of 0.2.0 again under version 4. All were accepted. The next repetition was refused.

**Cause.** The tables of version 1 have no fingerprints, so the check uses each node's log of keyed digests of one piece. Blocks of version 1 span tensors, and later ones do not. If a
tensor other than the last has a size that is no multiple of 64, the same values give other pieces. Another stripe count or `update_bits` does so too. Release 0.3.0 has the same check.

**Why it is open.** No fix was attempted. The old piece cannot be derived from the new one: its blocks have other boundaries and scales, and the node sees only quantized values. The old payloads are deleted.
The sketches of version 1 could find such a replay within `sketch_rounds`, but need the old sampler and the values of its blocks, which a holder of some stripes lacks.

**Test.** `TestReplayOfVersion1IsRefusedWithUnalignedTensors` is expected to fail. `TestReplayOfVersion1IsRefusedWithAlignedTensors` is its control.
