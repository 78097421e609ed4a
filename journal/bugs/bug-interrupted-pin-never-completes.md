# A pin that outlasted its request never completed

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** Behind nginx, a pin of four fragments took 1.7 times the proxy's timeout. Each of three attempts stored two or three fragments, and deleted them.
- **Cause:** The [fix of failed pins](bug-failed-pin-is-listed.md) removed a new pin after any error, also after a cancelled request.
- **Fix:** Only a pin that the disk fails to store is removed. Any other stays in `incomplete_rounds`, and the backfill or the next call completes it.
- **Test:** `TestInterruptedPinKeepsItsFragmentsAndIsCompleted`.
- **Cost:** An incomplete pin that no peer can supply keeps its space until `--remove`.
