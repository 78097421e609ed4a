# Cancelled calls of one light lab cost the others their updates

Status: fixed

- **Found by:** a model-run tester of faulty members.
- **How it showed:** After 10 s of cancelled signer calls, honest light labs lost 15 to 18 of their next 20 updates. A replacement key inherited the
  debt.
- **Cause:** A call was charged before it waited, and a cancelled one freed its slot but kept its charge. The debt of the bucket that unrequested
  peers share had no bound, and each of them waited for all of it.
- **Fix:** An input is charged only once its sender has repaid its earlier debt. While the shared bucket is empty, its users get equal shares of its
  rate, so none waits for the debt of another. A debt is at most 16 s, and ends with its key. The cost: a flooder is forgiven what exceeds 16 s.
- **Test:** `TestCancelledCallsCostAnotherLightLabNothing`, `TestDebtOfUnrequestedPeersDoesNotDelayAnother`, `TestDebtIsBoundedAndEndsWithItsKey`.
