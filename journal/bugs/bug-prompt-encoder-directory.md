# A P-tuning directory founded a run that no lab could train

Status: fixed

**Found by** the clients.

**Symptom.** Every `Lab()` raised `ModelMismatchError`, also for prefix tuning with a projection.

**Cause.** PEFT saves the prompt encoder's output, and not its parameters.

**Fix.** `genesis create` refuses such a directory, and names `jinhollow.save_model`, which writes the parameters.

**Test.** `test_adapter_directory_without_its_parameters_founds_no_run` in `python/tests/test_directories.py`.
