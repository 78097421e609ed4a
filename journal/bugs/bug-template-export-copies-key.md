# `model export --template` copied a private key

Status: fixed

**Found by** the operator's tools.

**Symptom.** With `lab.key` in the template directory, the export had a copy that everybody could read.

**Cause.** It copied every file other than the weights.

**Fix.** It skips and names PEM private keys and `*.token` files.

**Test.** `test_export_has_no_key_or_token` in `python/tests/test_directories.py`.
