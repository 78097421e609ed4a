# A client with a token could starve other requests

Status: fixed

- **Found by:** a model-run check of the API's limits.
- **How it showed:** A client that kept opening requests and let them stall took every slot that became free, and the trainer's request got none.
- **Cause:** A queue served its newest request first, and stalled requests arrived faster than they were aborted. A flood also closed the connections and long
  polls of other clients on its host.
- **Fix:** A token and a route form a class. A class with recent aborts queues last, and its stall timeout is divided by their number, so its backlog drains.
  The holder with the most bytes keeps the whole timeout. Connections and request slots are taken from the largest class, whose timeout shrinks in the same way. Serving the oldest first [was rejected
  before](../api-limits.md).
- **Failed attempt:** Each waiter looked for a stalled holder every 20 ms. Waiters that enter together have synchronized timers, and one instant aborts at most two
  uploads, so under 500 requests per second the queues stayed full. The test failed in 23 of 40 runs, depending on the order of simultaneous timers. Now the pool looks
  at every arrival and release, and has one timer that follows the shortest stall timeout.
- **Regression:** A model-run tester found that 150 long polls at once closed the trainer's waiting request: aborted holders no longer counted, so the burst's class shrank
  to one within a pass. They now count until they return (`TestBurstDoesNotAbortTheTrainersWaitingRequest`).
- **Cost:** During a flood with the trainer's own token and route, a long poll can be aborted, and a slow upload in its first bytes. Both are repeated.
- **Test:** `TestFloodWithTheTrainingTokenDoesNotStarveTheTrainer`, `TestTrainerCompletesItsRequestDuringAFloodFromItsHost`,
  `TestEveryRequestOfAFloodGetsASlot`, `TestFloodInTheTrainersClassLeavesItARequestSlot`.
