# A full node never fetches a damaged chunk of its own update

Status: fixed

**How it showed.** `TestPayloadsDamagedAfterTheirEndorsementAreFetchedAgain` failed 3 of 150 runs: the round was decided, and two of four full nodes could not compute its model.

**Cause.** Until the decision, a node repairs its own payload from memory. Afterwards it must fetch a damaged chunk like any other. But each handshake announced
the own chunks that the node had offered, whether or not it still stored them, and a neighbour neither announces nor serves a chunk that it believes the node to have.

**Fix.** A handshake announces only stored chunks. That test then passed 500 of 500 runs, and `TestDamagedOwnChunkIsNotAnnouncedAgain` fails without the fix.
