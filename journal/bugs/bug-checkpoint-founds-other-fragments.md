# `verify --checkpoint` names a hash that the founding does not give

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A checkpoint with three fragments founded a run with one, and so with another `initial_hash`.

**Cause.** `genesis create` chose the count anew.

**Fix.** It keeps the checkpoint's, unless `--set` gives another.

**Test.** `fragment_files.txtar`.
