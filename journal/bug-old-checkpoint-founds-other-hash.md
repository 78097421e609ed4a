# A checkpoint of 0.2.0 founds a run with another hash than its certified one

Status: open

**Found by** a model-run tester of upgrades.

**Symptom.** `genesis create --model` on a checkpoint of protocol version 1 writes an `initial_hash` that no certificate has. The weights are right.

**Cause.** The model hash is the Merkle root of the checkpoint's bytes. Version 1 stores fixed-point integers under the context `checkpoint/v1`, and versions 2 and 3
store float32 under another. Model 0 has the format of the genesis file's `protocol_version`, so `genesis create` migrates the state.

**Why it is open.** Equal hashes need a genesis file of version 3 whose model 0 has format 1. Released nodes take the size and the context of that blob from
the version, and would refuse the model. That changes the meaning of a signed field, and needs a new protocol version. `--set protocol_version=1` gives
equal hashes, but that network trains only after a vote for the upgrade, and cannot be founded with weights, so it is no default.

**Mitigation.** `verify --checkpoint` prints the `initial_hash` of the run that the checkpoint founds, so anyone can still tie the new run to the certificate.

**Tests.** `TestCheckpointOfVersion1FoundsARunWithItsCertifiedHash` is expected to fail. `old_checkpoint.txtar` compares the printed hash with the genesis file's.
