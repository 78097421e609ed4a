# Recovery from old and empty disks

This is the design of 0.2.0. [Sessions](sessions.md) have replaced its sync and its first-start rule.

## Problem

An honest node that forgets what it signed signs something else: a second header gets its lab banned, and a second event
is a fork. A review of the first draft found that "abstain unless the round stalls" is unsafe, because the adversary can
cause the stall, and that a disk image from the middle of a round passes every local check. A stale disk cannot be told
from downtime without asking someone.

## Decision

Three independent detectors lead to one response, abstention through round R+2 (docs/internals/protocol.md):

| Detector | Catches | Cost |
|---|---|---|
| A certificate holds an own header or signature of a round after the newest WAL | A disk that is rounds old, without trusting any peer | None: the node reads those certificates anyway |
| f+1 random full nodes return the node's own header and newest event claim | A disk from earlier in the open round | One call each, once per start |
| Gossip delivers an own event or note | Whatever the sample missed, and a second process | None |

Options that were dropped:

- **Wait until gossip with the neighbours is in sync.** Light nodes have no gossip, so they needed a call anyway, and
  neighbours are predictable. One signed claim of the newest event answers the same question in one round trip.
- **A nonce in the quorum query.** The reply arrives on a mutually authenticated TLS session of the asking process, which
  is already fresh. Nobody forwards the reply, so a signature would add nothing.
- **Take the highest claimed round.** One liar then silences the node for good. A reply counts only once the node holds the
  claimed certificate. The test with a peer that claims round 2^64-2 covers it.
- **Abstain through D+1, with D the highest decided round.** Nodes sign a model only after its decision is durable, so this
  is also safe, and often a round shorter. We kept R+2: the spare round is what lets a node notice a second process.
- **Restart after a disk error.** Simpler, but a full disk is the most common failure and should not need an operator
  twice. The node reopens the archive and replays the round. At first it abstained for the rest of that round, which
  [stalled the network](independent-check.md#findings) when more than f disks filled at once.

## What we got wrong

- **The first-start marker was too narrow.** It applied only while no round was certified. A fifth full node that is voted
  in while one of four is down would then abstain, and the new quorum of four needs it; it could not even collect four
  replies. The marker now holds until a round is certified in which the key was a member.
- **The sync had a timeout.** It asked 8 peers and accepted one reply after 3 s. Old-disk nodes that a partition left
  alone with each other passed it, and one signed a second header (fault-testing.md). It now waits for f+1 peers.
- **The override did nothing in the round that needed it.** When more than f nodes lose their disks mid-round, their
  peers hold their events, and the core refuses to sign after seeing one. A forced node now adopts those events and waits
  until it has the highest sequence that the sync showed.
- **The key check defeated itself.** A starting node must not dial neighbours before the check, because a new link
  replaces that of the running process. We blocked all other dials in the dial function. A blocked checkpoint download
  then held the transport's per-peer dial slot, the check's call to that peer timed out, and each start without a local
  model took 1.0 to 1.7 s on loopback. It showed only as a gap in a test log. Callers now wait before they call.
- **A peer's word that the key is in use** would let any faulty neighbour prevent a start. The running process signs the
  starter's nonce instead.
- **Switching rosters on the model certificate lost the last aggregate.** In a test that replaces all four full nodes, the
  new ones held the certificate, dropped the old ones and stalled for good. A node now stays with the old roster until it
  holds that round's model.
- **Nodes polled for certificates only when they had no neighbour.** In 1 of 6 runs of that test, two promoted nodes kept
  one uplink: a removed node that had itself been disconnected before the model certificate. All three waited for good.
  A node now also polls while a decided change is pending, and when the chain stops growing.
- **A banned lab could grow every archive** by one piece of evidence per round. Nodes now keep one per pending punishment.

## 180 lost disks at once

`scenarios/operations/mass-recovery.toml` wipes 180 of 600 full nodes. Each needs 401 replies, so 72,000 TLS handshakes
follow. With the sync of f+1 peers before that query, the nodes were current after 4.8 s (4.0-5.0). A node that knows that
its disk is lost abstains whatever the sync shows, so it now asks 8: 2.8 s (2.7-2.9), in three alternating runs each on an
idle 32-core machine. The other nodes spend about 0.4 s more CPU in that round, and it finalizes no later than the others.
An earlier run with 7 rounds, on a machine with a load average above 500, lost honest updates and did not finish.

## Deadlines after a restart

The monotonic clock does not survive a restart. Taking the neighbours' median deadline looked natural, but a node whose
neighbours are mostly faulty would then emit an early deadline event, and with f more that ends the round for everyone.
A restarted node uses `open + period`, which is never too early, and shows the median only to its trainer.
