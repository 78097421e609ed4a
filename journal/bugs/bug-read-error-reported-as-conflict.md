# Intermittent read errors were reported as a conflicting certificate

Status: fixed

**Found by** a model-run tester of storage.

**Symptom.** A node that started while every second read of its archive failed could exit with "conflicts with the archived statement", and advise an empty data directory. No stored byte was damaged.

**Cause.** A segment's index kept the offsets of the first replay. If the rewrite could not read those records, the offsets pointed at other rounds in the new file, and a write compared with them.

**Fix.** A second replay clears the index, and a write checks the round of the stored record, as a read does.

**Test.** `TestRewriteThatLosesScannedRecordsCausesNoConflict`.
