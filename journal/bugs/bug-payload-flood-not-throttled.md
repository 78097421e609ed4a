# The payload channel had no budget

Status: fixed

- **Found by:** a model-run tester of faulty members.
- **How it showed:** A full node read 520 MiB/s of payload messages for round 0 from a light lab.
- **Cause:** Nothing charged the payload channel, because requested chunks must flow at the link rate.
- **Fix:** Bytes that are no new chunk have a budget of 8 MiB/s with a burst of 64 MiB, which delays only payload messages. Each useful byte pays for
  a useless one, so a peer that answers duplicate requests is not throttled.
- **Test:** `TestUselessInputIsThrottled`, `TestUsefulPayloadBytesPayForDuplicates`.
