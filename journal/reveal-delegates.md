# Stopping before the closing

## Problem

An update counts only if its seal key is revealed at the closing. So a node that was told to stop ran on for up to a whole period, far beyond the 30 s that Kubernetes gives a pod by default.

## Options

| Design | Verdict |
|---|---|
| Reveal the key to everybody at the stop | Any lab could copy the update, and the copy can win the table's draw between identical updates (not built) |
| Hand it to a random full node | The same, with a probability of up to a third (not built) |
| Split every key among the full nodes | Costs 600 x 401 shares in every round, for the few labs that stop (not built) |
| Hand it to named full nodes with every update | Also survives a kill, but shows them every update instead of the last one (not built) |
| **Hand it to named full nodes at the stop** | One call and one fsync per delegate |

The node exits once all delegates have the key on their disks, or one after 3 s, and neighbours have announced the whole payload for twice the chunk timeout. In that time a holder that gets no chunk from a first receiver asks the lab.
After it, a receiver that withholds or loses the only copy of a piece loses the update. Without a reply from a delegate the node waits for the closing, as before.

## Results

`TestStoppedNodeWithADelegateKeepsItsUpdate` stops a light and a full node two minutes before the deadline, also with one delegate down and with a delegate that loses its power afterwards.
Each stops within 5 s, and is accepted. A real light node that got SIGTERM 11.8 s before the deadline exited after 2.6 s, and was accepted (one run).
