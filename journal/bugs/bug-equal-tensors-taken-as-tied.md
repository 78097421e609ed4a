# Independent tensors with equal values were taken for tied embeddings

Status: fixed

**Found by** the clients.

**Symptom.** The halves of an encoder-decoder model from one checkpoint, and biases whose size equals `vocab_size`, were merged. No release had this
bug.

**Cause.** Any two equal tensors with `vocab_size` rows counted as tied.

**Fix.** Only the names that Transformers ties count, and none in a composite model.

**Test.** `TestOnlyCopiesOfTiedEmbeddingsAreOmitted`.
