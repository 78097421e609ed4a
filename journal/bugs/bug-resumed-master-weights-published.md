# A resumed optimizer's master weights replace the certified ones

Status: fixed

**Found by** a model-run tester.

**Symptom.** A job restored only its optimizer. Its first update had 5 times the usual norm, and undid the rounds since the checkpoint.

**Cause.** The state was compared once with the module's random initialization, and then counted as examined.

**Fix.** Before the first step, a state that resembles the certified weights gets their values. An optimizer counts as examined only after it has stepped. If that reveals older master weights, the certified weights are loaded again, now into them too. `load_state_dict` starts the examination again.

**Test.** `test_master_weights_of_checkpoint_are_replaced`.

**Cost.** For a checkpoint that is further from the model than half its norm, that one step is dropped.
