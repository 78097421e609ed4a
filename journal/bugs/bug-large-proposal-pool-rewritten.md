# A large proposal pool was rewritten for every approval

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** With 1,592 proposals of 16 KiB, which f of 600 full nodes may sponsor, the event loop saved 26 MB every 50 ms.
- **Cause:** Each save writes the whole pool. Its size is bounded, and a smaller bound would let faulty nodes displace honest proposals.
- **Fix:** Saves are paced to 4 MiB/s.
- **Cost:** With such a pool, proposals and addresses take 6 s per hop.
- **Test:** `TestLargePoolIsSavedAtABoundedRate`.
