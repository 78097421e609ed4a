# A long address record crashed every full node

Status: fixed

- **Found by:** a model-run tester of faulty members.
- **How it showed:** A light lab signed an address whose port had 2 MB of leading zeros. Every full node stored the record and panicked, again at each
  restart.
- **Cause:** Only the host of an address was bounded. The relay batched records by count, and `Host.Send` panicked above 1 MiB.
- **Fix:** An address record holds at most 261 bytes, also when it is loaded from the disk, and so does `advertised_address`. Records are batched by
  bytes. `Send` closes the link instead of panicking. The addresses of a roster keep their rules, because certified amendments depend on them.
- **Test:** `TestLongAddressIsNeitherAddedNorLoaded`, `TestAddressRecordsAreBatchedByBytes`, `TestOversizedMessageClosesTheLink`.
