# `measure-links` blamed the firewall for a postponed test

Status: fixed

- **Found by:** a model-run tester of storage and the API.
- **How it showed:** After every upload test was postponed, the command said that the peers must accept TCP connections, declared a capacity and exited with 0.
- **Cause:** All errors had one advice, and the capacity came from the download alone.
- **Fix:** A postponed or refused test has its own advice. Without a peer that was measured in both directions the capacity is 0, and the exit code 1.
- **Test:** `TestAdviceNamesEachProblemAlone`, `TestMeasureDeclaresNoCapacityIfEveryUploadFails`.
