# `include_frozen` omitted boolean and integer tensors without a message

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A module had a random boolean mask. All updates were accepted, and the export's outputs differed from the labs' by 0.25 to 0.35.
- **Cause:** `save_model` wrote only floating-point tensors.
- **Fix:** It writes them as frozen float32 tensors, or raises `ValueError` if that would round them. `Lab` loads them once. `save_model` warns of any other tensor that it omits.
- **Cost and limits:** Earlier clients refuse a run with such a tensor. Existing runs still lack them.
- **Test:** `test_frozen_integer_and_boolean_tensors_are_distributed` and `test_inexact_conversion_of_integer_tensor_is_refused` in `python/tests/test_invariant.py`.
