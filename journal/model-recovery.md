# Rollbacks, and rounds that get no model

## Problem

In 0.2.0, one flipped bit in the stored payloads of two of four nodes stalled a round for good. So would an accepted piece that all its holders lose:
the accept cannot be reversed, no round opens, and no amendment can pass. A poisoned run could only be founded anew, from a pin.

Checksums on every read remove the first cause, but not its kind: faulty memory or a modified build has the same effect.

## A second signature

Any recovery lets a node sign twice, so the question was when two certificates become possible. The options were compared by reasoning, not measured.

| Option | Flaw |
|---|---|
| Only a skip, for both failures | With signatures W1, W2, C, C among four, the two right nodes can never safely leave C. It also discards the round's training |
| Only recomputing | Does not help if a piece is lost |
| A vote on one target before any second signature | Safe against operators who disagree, but a split vote stalls the round for good, and further ballots are a second consensus protocol |
| Automatic, after a timeout | A partition then splits the nodes between the skip and the right model |
| Two commands, each guarded by a count of the other signatures | Operators who use both on one round can certify two models. This was built first |
| The skip's guard counts only nodes that have signed the skip | If more than f nodes have signed models, none of them can go first, and the round stalls for good |
| **The skip's guard counts only nodes that have promised not to recompute** | One more note |

Recomputing is safe because a node signs only what it computed. A skip is a different statement from a right one, so its guard counts f more signers.

The count alone failed as follows. Among four nodes with signatures C, W1, W2, W3, the first skips, since three have signed only others. The second recomputes C, the third skips, and
a Byzantine fourth signs both. `TestNoSequenceOfCommandsCertifiesTwoModels` finds such sequences without the promise, and none in 500 with it.

The price is one case: if all four have signed different models, a skip now needs all four operators. No safe rule does better, because the node that abstains could recompute
any node's model, and one of those that promised could be Byzantine.

## A piece that returns during the skip

In 0.3.0 a node without a statement signed the skip at once. If the piece returned after 200 to 398 of 600 operators had skipped, the others signed the model, neither
statement could reach 401, and no command helped. With hundreds of operators that window lasts hours. The options were compared by reasoning.

| Option | Flaw |
|---|---|
| A revocable request, and the skip on a quorum of them | A requester that signs the model when the piece returns has voted twice. The window shrinks to one dissemination, but stays open among correct nodes |
| A further voted slot, `aggregate` or `skip` | The table is decided before anyone knows of the loss, so this is a second agreement, which every ordinary model signature would have to wait for |
| **A request is a first vote: its node signs the model only once the requests cannot reach a quorum** | With nodes down, neither count may be reached. `model recompute` then withdraws a request |

`TestRoundFinishesWheneverTheLostPieceReturnsAmongSkips` draws commands and arrivals closer together than the delay of gossip. It finishes in all 300 seeds. Its first assertion, that
no node signs twice, was wrong: a node that has signed the model may follow a quorum's skip. It now asserts that f further signatures could not certify a second statement.

Faulty nodes that request the skip and sign the model can still show each count to a part of the network. That needs a piece that no honest node has, which is beyond the fault bound.

## Rollback

The model of the round that agrees on the amendment is the target, so that no round trains on the poisoned model after the vote. The cost is that round's updates.

A timeout after which nodes skip a rollback whose checkpoint is missing has the flaw of the fourth row. Instead an approval is a proof of storage, as an endorsement is.

## Retention

Keeping a checkpoint for 4 times the largest power of two that divides its round needs at most 19 old checkpoints for a week of 2-minute rounds: 6.1 GB. It depends only
on round numbers, so a quorum has the same ones.

The first scrub went from old to new, one file per new checkpoint. It caught up with the new ones and never returned to the pins. It now goes from new to old.
