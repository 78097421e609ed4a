# The ledger had a wrong count of tokens

Status: fixed

- **Found by:** an independent test of `record_loss`.
- **How it showed:** 300 counts of 8,192 in bfloat16 gave 2,097,152 instead of 2,457,600. In float16 they gave none, and a count per sequence made the publishing step raise.
- **Cause:** The sum had the type and the shape of the argument.
- **Fix:** A tensor is summed in int64, and any other value is converted when it is recorded.
- **Test:** `test_tokens_and_loss_are_summed_exactly_in_any_type` in `python/tests/test_training.py`.
