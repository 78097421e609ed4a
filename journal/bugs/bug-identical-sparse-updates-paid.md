# An update that the sample missed skipped the copy and norm checks

Status: fixed

**Found by** a model-run tester of the HTTP API.

**Symptom.** Two identical updates with one nonzero block were both paid, and so was one with 250 times the typical norm.

**Cause.** A zero sample ended the audit before those checks.

**Fix.** Identical updates are found by the fingerprint and the exact norms of the audit pieces, and the norm is checked first. A sparse piece is endorsed only with the approval.
An update that is zero on the audit stripes is refused if the typical one is dense. Equal fingerprints alone would not do: a lab can give its update that of another lab's header.

**Test.** `TestUpdatesThatTheSampleMissesMeetTheExactChecks`, `TestChosenFingerprintDoesNotMakeAnotherUpdateACopy`.
