# One unanswered request stopped `jinhollow train` indefinitely

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A proxy left one loss report or model download unanswered. The lab was `missing` in all 18 or 19 remaining rounds.
- **Cause:** No request of the trainer had a timeout.
- **Fix:** A status request times out after 60 s and a loss report after 10 s. A download does after 60 s without progress, and an upload after 120 s. The documented shell loop has `--speed-time`. At a period of 10 s, the two cases now lose 1 and 6 rounds.
- **Cost and limits:** The other commands needed [another fix](bug-commands-hang-on-stalled-request.md).
- **Test:** `TestTrainerContinuesAfterUnansweredRequest` in `internal/trainer`.
