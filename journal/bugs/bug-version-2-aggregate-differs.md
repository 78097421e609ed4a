# A round of protocol version 2 got another aggregate than in release 0.3.0

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** Nodes of 0.3.0 stopped in a decided round whose model two of four had signed, and started the new binary. Honest nodes signed two models,
or with stripes [did not sign](bug-replaced-attestation-ignored.md), and the round stalled.

**Cause.** [An earlier fix](bug-unpaused-upgrade-stalls.md) removed the piece penalty and the gain limit from version 2, but release 0.3.0 (5a2b924) has both.
The digest in its test was not that of the release, and the reference implementation had been changed to match.

**Fix.** Version 2 clips as the later versions do; `RulePiecePenalty` is deleted. A comparison with the source of all three releases found one more difference:
the thresholds of `holder_sampling`, from which the votes in a WAL of version 1 derive. They are restored. Version 3 had no difference.

**Test.** `TestRoundsOfEarlierVersionsEqualThoseOfTheirReleases` compares 104 seeded networks per version: pieces and their validity, aggregates, model hashes, decision
statements, credit, holder orders, thresholds and, from version 2 on, ranks. `scripts/record-release-digests.sh` computes the expected digests with each release's source.
Without the fix it fails for versions 1 and 2. It does not run the vote on a DAG, which was compared by reading. Updates of version 1 are not aggregated, so its step gets
generated results. `TestVersion2ResultsEqualThoseOfItsRelease` now has the digest that 5a2b924 computes. The tester's script passes with real processes, 4 of 4 runs.

**Cost.** None at run time. No release had the bug.
