# After the upgrade, `RoundDataset` repeats the items of the last rounds

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A network of 0.5.0 had paused in rounds 6 to 11. After its upgrade, rounds 25 to 30 trained the items of rounds 15 to 20.

**Cause.** The new client subtracted all pauses from its position, also those that the old client had counted as running rounds.

**Fix.** `GET /v1/network` lists only the pauses under protocol version 6, so the position never moves back.

**Test.** `TestListPausesOmitsThoseOfEarlierProtocolVersions`.

**Cost.** The upgrade's own pause skips items, as every pause of 0.5.0 did. Subtracting it too would repeat items if the labs upgraded their clients after the resumption.
