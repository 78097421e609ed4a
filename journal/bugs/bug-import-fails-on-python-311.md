# `import jinhollow` failed on Python 3.11

Status: fixed

**Found by** a model-run tester of the clients.

**Symptom.** `ValueError: mutable default <class 'slice'> for field selection is not allowed`. No release had it.

**Cause.** A slice is hashable only from Python 3.12 on, which is the only version of the tests.

**Fix.** The field has a `default_factory`.

**Test.** `test_no_dataclass_has_default_that_python_3_11_refuses` in `python/tests/test_packaging.py`.
