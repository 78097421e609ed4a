# A repair restores a removed pin

Status: open

- **Found by:** a model-run tester of storage and recipes, on real processes.
- **How it showed:** `model pin --remove` of a damaged pin exited with 0. Once a peer with that checkpoint had started, the pin was listed again (2 of 2 runs).
- **Cause:** `Unpin` does not cancel a download, and `finishRetrieval` writes the file.
- **Attempts:** None. A repair could rename its file only if the damaged one is still listed, under a lock that `Unpin` takes.
- **Test:** `TestPinThatIsRemovedDuringItsRepairStaysRemoved` is expected to fail.
