# The Python checker calls a valid list malformed if a read ends inside a number

Status: fixed

**Found by** a model-run tester, with a list of origin documents above 256 KiB.

**Symptom.** `python -m jinhollow_verify` exited with 1 and "malformed JSON", where `jinhollow verify` accepted the file.

**Cause.** The reader extended its buffer only if a value ended exactly at the buffer's end. The decoder reads `4.` and `1e-` as a number that ends earlier.

**Fix.** It extends the buffer if at most two characters follow the value.

**Test.** `test_number_may_end_after_any_read`.
