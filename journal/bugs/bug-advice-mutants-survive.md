# Two mutants of the publish advice survive

Status: fixed

**Found by** `TestMutantsAreCaught` of package dispersal, whose mutants were all run.

**How it showed.** The package's tests passed with "reports are relayed" and with "one report moves the advice".

**Cause.** A node adopts the median transfer time only after reports of most base neighbours. In the fixture those are more than `minReportCount`. So that constant had no effect,
and the three reports of `TestReportedTransferTimesAreNotRelayed` were never adopted.

**Fix and test.** `TestAdoptedTransferTimeIsNotRelayed` first requires that the reports are adopted. `TestTransferTimeNeedsThreeReportsWithThreeBaseNeighbors` has so few base neighbours that `minReportCount` decides.
Each fails with its mutant.
