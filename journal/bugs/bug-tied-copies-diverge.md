# Tied embeddings under both names diverged

Status: fixed

**Found by** a model-run tester of Hugging Face models.

**Symptom.** The export loaded as an untied model, with another loss than the labs' model.

**Cause.** The network clips, scales and dithers the two copies independently, and the client loaded only one of them.

**Fix.** `genesis create` omits a tensor that has `vocab_size` rows and the bytes of another one, unless `config.json` unties them. `--template`
writes the remaining one under both names. In a network that has both, the client, `load_model` and `--template` all take the last name's copy, as the
earlier client did; `init` keeps the copies that the genesis file lists. Equal bytes alone are no proof of a tie, because the experts of an upcycled
model start equal. Cost: such a directory founds another network id than before.

**Test.** `TestOnlyCopiesOfTiedEmbeddingsAreOmitted`, `TestExportOfDivergedCopiesIsTied`, and `test_export_is_tied_model_of_labs` in
`python/tests/test_directories.py`.
