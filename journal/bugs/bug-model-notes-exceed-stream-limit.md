# The model notes of a large roster exceeded the limit of their stream

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** In a unit test with the standings of 4,096 members, a node's second model note was refused. The third is from about 2,680 members on.
- **Cause:** A model note has 4 bytes per member with a changed standing, and every stream was limited to 32 KiB.
- **Fix:** That limit applies to attestations only. The count and length of their notes bound the other streams.
- **Test:** `TestModelNotesOfTheLargestRosterSpread`.
