# A repair restores a removed pin

Status: fixed

- **Found by:** a model-run tester of storage and recipes, on real processes.
- **How it showed:** `model pin --remove` of a damaged pin exited with 0. Once a peer with that checkpoint had started, the pin was listed again (2 of 2 runs).
- **Cause:** `Unpin` does not cancel a download, and `finishRetrieval` writes the file.
- **Fix:** `Unpin` takes the write slot of the pins and records the round. A write of that pin is refused until somebody pins it again.
- **Test:** `TestPinThatIsRemovedDuringItsRepairStaysRemoved`.
