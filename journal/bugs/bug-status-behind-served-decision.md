# The status could be behind a decision that the node had served

Status: fixed

- **Found by:** a model-run review of the rules of `python/promises`, which allowed that lag for as long as `seconds_since_confirmation`.
- **How it showed:** `GET /v1/rounds/5` succeeded, and a later status had `decided_round` 4.
- **Cause:** Documents come from the chain. The status came from the event loop's snapshot, which follows after the loop's next write.
- **Fix:** The status takes the later of the two, and the checker allows no lag.
- **Test:** `TestStatusIsNotBehindAServedDecision`.
