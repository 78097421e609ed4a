# Four small false states of the status page and of `localnet`

Status: fixed

Found by a model-run tester (status page).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "The download failed" outlasted the failure | Only the next download cleared it | It goes when the node answers again, or after 10 s | `TestPageDuringOutages`, `unreachable node` |
| A round selected while the node was down was explained under another round's title | The title followed the overview, and the explanation the selection | The explanation waits for the overview of its round | The same |
| An ended run showed a round that never opened, also in `jinhollow status` and `explain` | The status's `round` is always the finalized one plus 1 | The page and the command give the last round, and the next has no explanation | `TestPageShowsEveryAlertOfRealNodes`, `end`; `TestStatusOfEndedRunHasNoOpenRound` |
| A vote for weight 0 made the lab's `localnet` worker exit with status 1 | The trainer published, and took the refusal for a fatal error | The trainer stops with `ErrVotingOnly`, and the worker keeps its node running | `TestTrainerStopsInEveryEndState` |
