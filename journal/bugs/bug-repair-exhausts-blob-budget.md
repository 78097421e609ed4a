# A repair on a full disk spends the node's blob budget

Status: fixed

- **Found by:** a model-run tester of storage and recipes, on real processes.
- **How it showed:** A full node had a damaged pin and space for 1.5 checkpoints. It downloaded the pin until all peers refused. With f other nodes stopped, rounds took up to 31 s instead of 2 s, within promise 4.
- **Cause:** `repairFiles` discards the download after ENOSPC, and repeats it after a fixed 1 s. Unlike the backfill, it has no budget of its own.
- **Fix:** Each file has its own delay. After a download that could not be stored it is the 10 minutes in which a peer refills one checkpoint of the budget. The test went from 61 downloads in a minute to 1.
- **Test:** `TestRepairOnAFullDiskBacksOff`.
