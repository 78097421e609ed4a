# A trainer with a fixed seed is refused for good after a rollback or an unmoved round

Status: fixed

**Found by** a model-run tester of the audit on real models.

**Symptom.** On a repeated base model, a trainer whose update depends on nothing else repeats an accepted update. It is refused as `exact_replay`, so the base model stays.

**Cause.** An `accept` both applies and pays an update, and one set of values is paid once.

**Attempts.** Accepting the repeat pays it twice, by the ledger's rule. Withholding that credit would make a round's credit depend on all earlier tables, which a reader
of one round document lacks. Changing the rounding in each round would make every node disguise exact replays. A fix needs an outcome that applies without credit, and so a new protocol version.

**Fix.** Under protocol version 4 the lab's node flags the repeat in its header, the audit checks the flag against the archive, and the table marks the accept as unpaid.
After a start, a node reads the model certificates of the undone rounds once.

**Tests.** `TestDeterministicTrainerContinuesAfterAnUnmovedRoundAndARollback`, `TestRepeatIsApprovedOnlyIfItIsUnappliedAndWaivesItsCredit`.
