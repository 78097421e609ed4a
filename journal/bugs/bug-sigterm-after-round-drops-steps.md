# SIGTERM just after the end of a round drops the steps, although the next round is open

Status: fixed

**Found by** the log of a [failed test](bug-python-tests-depend-on-chance.md) on busy cores.

**Symptom.** The job warned that the round was finalized, dropped its 14 steps and exited. The next round had been open for 50 ms.

**Cause.** The client learns of a round only with its model. It took the snapshot for the old round, and ended the termination as soon as the node had refused that update. Only steps without any update waited for the next round.

**Fix.** A late update waits for the next round too, up to the same 3 s after the signal, and its steps are carried into it. On real nodes with a download of 1.5 s, the job then published all steps in the next round, and before the fix none.

**Test.** `test_late_update_of_termination_waits_for_next_round`.

**Cost.** Such a job exits up to 3 s later. A model that takes longer to download still costs the steps, with a warning.
