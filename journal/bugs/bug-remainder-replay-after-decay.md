# After a decay of the learning rate, the audit can refuse the first update with a remainder as `replay`

Status: fixed

- **Found by:** a model-run tester of the client fixes.
- **How it shows:** One of four labs trains alone for 56 rounds, with a cosine schedule from 1e-4 to 1e-5. In 4 of the tester's 12 runs, the update after its carried one was rejected at a cosine of about 0.99. The lab loses that round's credit, its steps and the remainder.
- **Cause:** The [bound of the remainder](bug-remainder-refused-as-replay.md) is the mean work per carried round. After a decay that is several times the current work, so the remainder dominates the update.
- **Attempt:** Also limiting the remainder to the norm of the last carried round's work passes the test. On real nodes 0 of 16 runs had a refusal, but so had 0 of 11 without it.
  The cosine between the two uncompressed updates only fell from 0.95-0.997 to 0.86-0.985, and the audit's limit is 0.8. The attempt drops more carried work without a demonstrated benefit, so it is not included.
- **Test:** None, because the client no longer [keeps a remainder](../client-schedule.md).
