# Conflicting notes held a round for 80 s

Status: fixed

- **Found by:** a model-run tester of the voting.
- **How it showed:** With four full nodes, the same notes delayed the decision until 80 s after the deadline.
- **Cause:** That of [the lost update](bug-conflicting-notes-choose-lost-update.md). The quorum needed the events of the throttled node.
- **Fix:** The same.
- **Test:** `TestConflictingNotesAreNotRequestedAgainAndAgain`.
