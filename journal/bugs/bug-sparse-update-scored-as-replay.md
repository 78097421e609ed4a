# A sparse update is scored as a replay

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** A lab that changed 0.4% of the rows of two embedding tables, on new batches, was paid in 2 of 30 rounds.

**Cause.** A signature had the same bit for an untouched value and a negative one. So two updates of different rows were under 0.5% apart, which counted as identical.

**Fix.** The byte 0 stands for an untouched block, and every cosine takes its values as 0. A lab that touches under an eighth as many values as the typical one is not tested for noise, and one with under 512 sampled values only by its sign hashes.

**Test.** `TestLabWithSparseUpdatesIsPaid`.

**Cost.** Protocol version 6. [Very sparse noise](bug-sparse-forgery-paid.md) is paid, as is any lab that barely trains.
