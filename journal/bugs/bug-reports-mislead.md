# Reports blame frozen equivocators, measure later labs, and approve a model that never moves

Status: fixed

- **Frozen equivocators:** The checker counted its two rounds from the round of the headers, although a frozen lab sends its second header only when it wakes. It now counts from the end of a disconnection that began before that header was sent. A later disconnection excuses nothing. `TestPunishmentIsDueTwoRoundsAfterAnEquivocatorReturns`.
- **Later labs:** A lab that joined in round 5 reported round 1 while it caught up, and entered that round's sync time. A round now measures only its own roster. `TestRoundMeasuresOnlyItsOwnLabs`.
- **A model that never moves:** The simulator prints a new model hash in each round, so such a run looked healthy and ended with `ok`. Reports now have `model_moved` and `credit`, and the verdict says so. The exit code stays 0, because no promise is broken. `TestReportHasTheEffectAndTheCreditOfEachRound`.
