# A trainer with a fixed seed is refused for good after a rollback or an unmoved round

Status: open

**Found by** a model-run tester of the audit on real models.

**Symptom.** On a repeated base model, a trainer whose update depends on nothing else repeats an accepted update. It is refused as `exact_replay`, so the base model stays.

**Cause.** An `accept` both applies and pays an update, and one set of values is paid once.

**Attempts.** Accepting the repeat pays it twice, by the ledger's rule. Withholding that credit would make a round's credit depend on all earlier tables, which a reader
of one round document lacks. Changing the rounding in each round would make every node disguise exact replays. A fix needs an outcome that applies without credit, and so a new protocol version.
The documented loop now passes the round to the trainer, and `explain` says that the seed must depend on it, which ends the stall. The PyTorch client is affected only if its trainer restarts with the same seed.

**Test.** `TestDeterministicTrainerContinuesAfterAnUnmovedRound`, which is expected to fail.
