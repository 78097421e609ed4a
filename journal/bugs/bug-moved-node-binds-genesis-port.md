# A moved node with a lost disk needed the port of the genesis file

Status: fixed

- **Found by:** a model-run tester of the operator's tools.
- **How it showed:** A vote had moved the lab to another port. With an empty data directory the node exited with `address already in use` if another process had the old one.
- **Cause:** The node bound the address of each roster during its catch-up, and every failure stopped it. After a failure the listener also kept a closed address as bound.
- **Fix:** The node catches up without a listener. It tries again, and stops on a failure, before it registers a session, once it is current, or once it has received no certificate for 10 s. It still binds
  an old port that is free until it has caught up, because it cannot know that the roster is old. An address from `node.toml` fails at once.
- **Regression of the first fix:** A model-run tester of that fix froze a node and started a restored copy on the same host. The copy registered a session while it
  downloaded the model, and then exited on the port. The first process woke, saw that session, and exited too.
- **Test:** `TestCopyThatCannotListenBeginsNoSession`, `TestMovedNodeWithALostDiskNeedsOnlyItsCurrentAddress`, `TestPeerListenerReturnsToAnAddressAfterAFailedBind`.
- **Cost:** A node without peers whose roster port is in use warns at once, but exits after 10 s.
