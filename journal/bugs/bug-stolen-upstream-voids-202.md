# One full node made an update missing after its 202

Status: fixed

- **Found by:** a model-run tester of the voting.
- **How it showed:** A lab published 1.35 s before the deadline and got 202. A faulty full node kept its header from the others until their deadlines.
- **Cause:** An unsigned note made the faulty node the upstream of the lab. Duplicates raised the repair timeout from 0.2 s to 1.7 s, and a false
  claim took the first repair request.
- **Fix:** An upstream moves only when an item is admitted. A faulty node can be an upstream anyway, so a node also pushes each own event with headers
  to all its neighbours. Within the margin of a 202 before the deadline, duplicates do not lengthen the repair timeout, and a second request for an
  event goes to every neighbour that claims it. The cost is one more copy of each neighbour's header events.
- **Test:** `TestHeaderSpreadsWithinTheMarginOfAConfirmation`, `TestUnverifiedItemsMoveNoUpstream`.
