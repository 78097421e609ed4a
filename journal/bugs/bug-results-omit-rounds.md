# `results` omitted rounds after an outage

Status: fixed

**Found by** the clients.

**Symptom.** Eleven rounds were missing, and an unmoved round had `model_moved=True`.

**Cause.** Only the open round was recorded, and `model_moved` defaulted to true beyond the status's last 10 rounds.

**Fix.** Every finished round is read from the ledger.

**Test.** `test_results_cover_outage_of_node` in `python/tests/test_end_states.py`.
