# Tests failed on some schedules of goroutines and processes

Status: fixed

**Found by** full runs of the tests, and by repeating each test on overloaded cores.

**Cause.** The tests were wrong, and the node is unchanged.

| Test | It assumed | It now requires |
|---|---|---|
| `TestReconnectsRenewNoBudgetOfAnyChannel` | At most 47 gossip frames. The budgets admit 43 replies to hellos, the node sends 6 hellos of its own, and the last queued hellos get one more reply before they are charged. Queued hellos share a reply, so runs had 41 to 48 | At most those 50. `TestReconnectsRenewNoHelloOfGossip` sends each hello after the previous reply, and gets exactly the 43 (60 of 60 runs). It fails if a link renews one hello, which the old test passed in 3 of 3 runs |
| The same sweep of reconnects | That releasing the flooder before each dial suffices. The last hello of the old link can suspend it during the dial, and it then does not dial for 30 s, which outlasts the round (3 of 100 runs) | The same of a flooder that dials again at once (0 of 250) |
| The check "late update" of `blackbox` | That a lab has one process. A frozen light node that wakes answers 202 (`queued`) for its old round, which its replacement has reported. This needs a freeze before the lab's update | The same of every process but a replaced one |
| `votes.txtar` | That all three trainers meet the deadline of the first round of 1 s with 604 labs | That the first round which accepts the three moves the model |
| `TestLabThatWasAddedAgainAfterAHandoverIsNotRefused`, `founders run` | That the founders know the vote as soon as a successor does. A lab that starts in the same millisecond is refused (6 of 6 runs), and one that starts 3 ms later is not (0 of 6). The test polled the successor, and hit that interval in 2 of 20 runs | The same of a lab that starts 10 ms after the poll |
