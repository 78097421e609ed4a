# With fragments, the default result drops the share of light labs

Status: fixed

**Found by** a model-run developer, with the honest matrix.

**Symptom.** With the settings that `genesis create` chose for fragments, `one_fast_languages` ended 36% above DiLoCo, and 16% on other texts.

**Cause.** A result of 2 bits has the levels 1 and 3, and no dither. Where a heavy lab's values of 1 bit dominate the mean, most magnitudes get the same level, and little but that lab's signs remains.

**Fix.** `genesis create` keeps `result_bits = 4` with fragments. The case then ends 2.3% above DiLoCo on a new seed. [The matrices](../matrices-0.6.0.md#honest-labs) have the other cases.

**Test.** `TestFoundingSettingsFollowTheModelAndTheLinks`.

**Cost.** An aggregate has 4.125 instead of 2.125 bits per parameter. For 1B parameters in 8 fragments, each lab downloads 64 instead of 33 MB per round, beside an upload of 18 MB. Three of the test's seven split models get a period that is a minute longer. An existing network keeps its setting until it votes.
