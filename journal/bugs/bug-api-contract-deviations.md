# Five deviations from the documented API

Status: fixed

**Found by** a model-run tester of the HTTP API and commands.

**Symptom.** NaN in a frozen tensor got 202. The explanation of an open round violated its schema. A JSON body with trailing data was accepted.
`verify` did not name an unknown key with the value `[]` or `null`. An export replaced a TOML file of over 1 MiB.

**Cause.** The encoder skipped frozen tensors. The schema lacked `pending`. `readJSON` stopped after one value. `collectDifferences` took an absent
key for both values. `checkReplaceable` protected only what it could read.

**Fix.** Each check now covers the case, and an export refuses a small file that it cannot read. The documents say that only trained tensors are
bounded by 100, since a variance may be larger, and that F8 is accepted.

**Test.** `TestEachTensorKindRoundTrips`, `TestInvalidRequestsNameTheirCause`, `TestCheckDocumentsInput`, `TestExportReplacesNoLargeSettingsFile`, and
`python/tests/test_openapi.py`.
