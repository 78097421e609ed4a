# A joining node hid its dial errors

Status: fixed

Found by a model-run tester (status page). A lab that had been voted in, and could reach no full node, said only "This key is not in the
roster yet".

Cause: `listAlerts` returned early for a joining node, and `waiting_for` was filled only for members.

Fix: a joining node names the full nodes that it cannot reach, and then says that it may not know the roster. A refusal of its key is normal
before the vote, and is not listed.

Test: `TestPageShowsEveryAlertOfRealNodes`, `joining without peers`.
