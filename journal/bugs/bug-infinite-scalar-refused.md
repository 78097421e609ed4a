# `genesis create` refused a newly initialized Gemma 4

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** `element 0 of tensor "...input_max" is +Inf, expected a finite value`.
- **Cause:** The model's clamp bounds are scalar buffers that start at -Inf and +Inf. Only the former were omitted, as attention masks.
- **Fix:** An infinite tensor of rank 0 is listed as untrained, and `model export --template` restores it. Any other tensor with +Inf or NaN is still refused.
- **Test:** `TestFilesOmitInfiniteScalars` in `internal/model`.
