# An old host's restart loop evicted its replacement

Status: fixed

**Found by** a model-run tester of the core, on real processes with an emulation of the documented systemd unit.

**Symptom.** A replaced host returned. Its node exited, and was started again every second. When the replacement was paused for 3 s, the old host registered,
and the replacement exited. Its update was `rejected` after a 202.

**Cause.** "Another process is running with this key" had the exit code of every other failure, so a supervisor could not exempt it. Each start repeats the key check, which a paused process does not answer.

**Fix.** That error has exit code 3, and the unit has `RestartPreventExitStatus=3`. A marker in the data directory was not built: a deliberate start would need a new flag.

**Cost.** Existing units need the line. A supervisor that restarts after every exit code still has the defect.

**Test.** `TestDocumentedUnitDoesNotRestartANodeWhoseKeyIsInUse`. systemd itself was not run.
