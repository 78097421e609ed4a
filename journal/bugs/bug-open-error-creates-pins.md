# A temporary error of open(2) pinned rounds that nobody had pinned

Status: fixed

**Found by** a model-run tester of read errors.

**Symptom.** After 25 s in which every 13th `openat` failed with EMFILE, a node had 2 to 4 pins, which outlive retention.

**Cause.** A file that failed to open with another error than ENOENT counted as damaged, also if it did not exist. Its repair created it.

**Fix.** `repairFile` replaces a file that it cannot open only if the directory lists it. A read downloads a pin under the same condition.

**Cost.** If the listing fails too, the repair waits for the next use or scrub. Pins that the bug has created stay until they are removed.

**Test.** `TestOpenErrorReplacesOnlyAnExistingPin` fails without the fix.
