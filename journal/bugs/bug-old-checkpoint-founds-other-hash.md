# A checkpoint of 0.2.0 founds a run with another hash than its certified one

Status: fixed

**Found by** a model-run tester of upgrades.

**Symptom.** `genesis create --model` on a checkpoint of protocol version 1 writes an `initial_hash` that no certificate has. The weights are right.

**Cause.** The model hash is the Merkle root of the checkpoint's bytes. Version 1 stores fixed-point integers under the context `checkpoint/v1`, and versions 2 and 3
store float32 under another. Model 0 has the format of the genesis file's `protocol_version`, so `genesis create` migrates the state.

**Fix.** A genesis file of protocol version 4 commits to the checkpoint as it is, with `initial_format = 1`, and round 1 migrates it.

**Test.** `old_checkpoint.txtar` founds such a run and trains it.
