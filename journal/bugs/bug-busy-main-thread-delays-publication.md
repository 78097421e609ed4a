# A main thread that runs Python delays the publication after SIGTERM

Status: fixed

**Found by** a model-run tester.

**Symptom.** A model of 600 tensors took 21 s while the loop computed a text metric.

**Cause.** Each PyTorch call of the publisher releases the interpreter lock, and waited 5 ms to get it back.

**Fix.** The switch interval is 0.1 ms during the publication. In one run of the tester's script, the node had the update after 1.0 s. Interrupting the main thread first was rejected: it cannot help a program with a handler.

**Test.** `test_publication_shortens_switch_interval` in `test_termination_snapshots.py`.

**Cost.** The program's threads switch more often meanwhile.
