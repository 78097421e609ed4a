# A damaged download was hashed again for ever

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** One bit of a checkpoint's download flipped on the disk. The node hashed the file 357 times in 90 s, and never requested it again.
- **Cause:** Chunks were verified only on arrival. The Load reported the fragment as missing, while the machine counted its download as complete. A pin or a repair copied such
  a download without any check, so `model pin` could confirm a wrong checkpoint.
- **Fix:** The Load names the damaged downloads, and the machine releases them. A pin or a repair verifies its download before it stores it.
- **Test:** `TestLoadReportsADownloadThatTheDiskHasDamaged`, `TestDamagedDownloadIsFetchedAgain`, `TestPinRefusesADownloadThatTheDiskHasDamaged`.
- **Cost:** The whole fragment is fetched again. A fetched pin is hashed once more, and linked instead of copied.
