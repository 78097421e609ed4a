# An unpaid lab looks healthy

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A lab with 3 credits in 153 rounds had ten green buttons, no alert, "accepted" in `status`, and `jinhollow_alerts 0`. The page also showed banned labs as active, counted paused rounds as missed, and did not tell a lab that it was inactive or joining.

**Cause.** The status read only the table, and credit is decided by the standings. Repeats had no note even in the ledger.

**Fix.** The status, the metrics and the page take credit, reputation and note from the ledger's entries. That costs ten rounds' entries once per round.

**Test.** `TestStandingIsCertifiedShownAndKept`, and the page's states `unpaid`, `ban`, `inactive`, `joining lab's update` and `weight 0`.
