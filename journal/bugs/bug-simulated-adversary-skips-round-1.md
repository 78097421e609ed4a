# Simulated labs that sign their own headers skipped round 1

Status: fixed

**Found by** a model-run reader of the tests.

**How it showed.** In the simulator, the copiers of `scenarios/audit/copiers.toml` were `missing` in round 1, and not `rejected`.

**Cause.** After a start, a node opens the payloads later than the round. An honest simulated lab retries its publish. One that signs its own headers dropped it, so its attack was not tested in round 1.

**Fix.** It retries until the round is decided. The node is unchanged.

**Test.** `TestCopiersActAndAreRejectedFromTheFirstRound`.
