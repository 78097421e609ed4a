# A steady download was aborted as stalled

Status: fixed

- **Found by:** a model-run tester of storage and the API.
- **How it showed:** Beside eight readers, each of a trainer's nine attempts to read 24 MB at 1 MB/s over loopback was cut, although that is four times the minimum rate.
- **Cause:** Progress counts when a write returns. Linux wakes a writer once a third of its send buffer of 4 MB is free, which took over 0.5 s.
- **Fix:** On Linux an accepted socket has a `TCP_NOTSENT_LOWAT` of 128 KiB. The first attempt of the same run succeeds.
- **Cost:** A download wakes its writer more often. The effect on its rate is not measured.
- **Test:** `TestAcceptedSocketQueuesAtMostProgressBytes`.
