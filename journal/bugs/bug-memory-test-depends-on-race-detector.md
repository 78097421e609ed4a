# The memory test of a round fails now and then under the race detector

Status: fixed

**Found by** CI. `TestRoundNeedsTwoBytesOfMemoryPerParameter` then failed in 5 of 12 runs with `-race`.

**Cause.** The race detector makes `sync.Pool` drop items at random. The phase "stripes" then allocates 50 to 65 MB, and otherwise 14 MB. The limit leaves room for 60 MB.

**Fix.** The test is not built with the race detector. CI still runs it without, with the same limit.
