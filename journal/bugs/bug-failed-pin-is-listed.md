# A failed pin was listed as pinned

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** A full disk ended a pin after some of its fragments. `model pin` listed the round from then on, and its export got 410.
- **Cause:** `Pin` left its fragments after an error, and `ListPins` listed a round with any file. `Unpin` did not sync the directory either.
- **Fix:** A new pin that the disk fails to store is removed. Only complete pins are listed; one that a crash or a lost file has left incomplete is in `incomplete_rounds`. Removals are synced.
- **Test:** `TestFailedPinLeavesNoFile`, `TestPinThatLacksAFragmentIsListedAsIncomplete`, `TestRemovedPinStaysRemovedAfterAPowerLoss`.
- **Cost:** None, since [an interrupted pin stays](bug-interrupted-pin-never-completes.md).
