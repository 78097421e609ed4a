# A repair on a full disk spends the node's blob budget

Status: open

- **Found by:** a model-run tester of storage and recipes, on real processes.
- **How it showed:** A full node had a damaged pin and space for 1.5 checkpoints. It downloaded the pin until all peers refused. With f other nodes stopped, rounds took up to 31 s instead of 2 s, within promise 4.
- **Cause:** `repairFiles` discards the download after ENOSPC, and repeats it after a fixed 1 s. Unlike the backfill, it has no budget of its own.
- **Attempts:** None. It needs a backoff per file.
- **Test:** `TestRepairOnAFullDiskBacksOff` is expected to fail.
