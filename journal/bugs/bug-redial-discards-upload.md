# A redial discards an almost complete upload

Status: fixed

**Found by** a model-run tester of the [fix for dead links](bug-dead-links-not-redialed.md), on real processes and kernel TCP.

**Symptom.** Light labs with 1.5 Mbit/s had sent three quarters of their updates when an outage of 12 s began. If it ended at the deadline, 8 of 18 updates with a 202 were `rejected`.
None was lost if it ended over 2 s before the deadline.

**Cause.** The redial closes the bulk connection too, so partly sent chunks start again. The holders refuse the update about 6 s after the deadline.

**Attempts.** Both rules that were built lose updates in one of the two cases:

| Rule | This case | The old connections are dropped for good, 13 s before the deadline |
|---|---|---|
| Neither a limit of the backoff nor a redial | 8 of 9 lost | 6 of 6 |
| Only the limit | 2 of 18 | 6 of 6 |
| The limit and the redial | 8 of 18 | 0 of 6 |

The redial stays, because the other loss affects fast labs too, in a window of 27 s.
A complete fix would dial a replacement, and close the old link only if that is still silent afterwards. It needs two links to one peer, and was not built.

**Fix.** A redial now discards at most the [send window](../upload-window.md), about 2 s of the uplink, and a round waits while the resumed upload arrives. The transport is unchanged, so the test that required the old link to stay open is void.
An outage that lasts beyond the deadline and `straggler_timeout` loses the update by definition.

**Tests.** `TestResetOfAllLinksCostsOnlyTheSegmentsInFlight` and `TestOutageCostsAnUpdateOnlyBeyondTheStragglerTimeout`.
