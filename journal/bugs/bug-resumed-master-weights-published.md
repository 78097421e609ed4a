# A resumed optimizer's master weights replace the certified ones

Status: fixed

**Found by** a model-run tester.

**Symptom.** A job restored only its optimizer. Its first update had 5 times the usual norm, and undid the rounds since the checkpoint.

**Cause.** The state was compared once with the module's random initialization, and then counted as examined.

**Fix.** An optimizer counts as examined only after it has stepped. If that reveals master weights that are older than the step, the certified weights are loaded again, now into them too. `load_state_dict` starts the examination again.

**Test.** `test_master_weights_of_checkpoint_are_replaced`.

**Cost.** That one step is dropped.
