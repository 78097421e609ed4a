# Delayed gossip makes a node suspend an honest neighbour

Status: open

**Found by** a model-run check of new seeds at 600 simulated full nodes: one of the seven that finished.

**Symptom.** In fault plan 5005, 5% of the messages are delayed by up to 15 s. At 88 s, before any other network fault, node 298 suspends the honest node 202. The simulator stops there, so the effect on the round is not known.
A suspension costs that one link for the round and the four after it, and a stalled round releases it.

**Cause, in part.** Node 202 exceeded its budget of redundant gossip at one node by 376 kB, in five charges. Each byte costs 64, and 16 MiB suspend a peer. No message was invalid.
Probably a delayed link delivered the replies to repairs that other neighbours had already answered. That is not traced. The seed fails in the same way on `7d46e877`.

**Test.** `TestDelayedGossipSuspendsNoHonestNode` is expected to fail. It runs on request, and takes 7 minutes and 10 GB.
