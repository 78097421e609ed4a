# One wide proposal blocked every event loop

Status: fixed

- **Found by:** a model-run reviewer of the proposed fixes.
- **How it showed:** A table with a name of 5,400 characters and 1,800 keys took 27 s to refuse, and gave a log entry of 10 MB.
- **Cause:** That of [the nested proposal](bug-nested-proposal-hangs-all-nodes.md): the encoding repeats the path for each key.
- **Fix:** `Override` also refuses more than 256 values. That left 0.35 s and 180 MB for 3,000 unknown keys outside `settings`, because the decoder
  makes a pass over the text for each. They are now counted first, and over 32 give one error. The slowest known text takes 0.07 s.
- **Test:** `TestAmendmentOfAnyShapeIsCheapToRefuse`.
