# Proposals that survive other votes

**Problem.** An approval signed the digest of one config, so every change ended all other proposals, silently. In a trial, one vote deleted four
unrelated proposals, one of them with two of three approvals. The binding had two purposes that must stay: an approval cannot be replayed, and
approvers know what the result will be.

| Option | Why not |
|---|---|
| Sign the amendment alone | `state = "paused"` could be replayed after every resumption |
| Sign a nonce, and record the used ones | Stops replays, but lets two values of one setting both pass, in an order that nobody chose |
| Each node signs its approvals again under the new config | Needs no new validity rule. But the digest changes under the operators, and an approver that is down loses its vote |
| **Keep the signed bytes, and accept them under later configs until one conflicts** | Chosen |

These were argued, and only the last was built.

**The rule** is in `genesis/conflict.go`. Two amendments conflict if they share a subject, and an amendment shares all of its own, which stops replays.
A first draft made any two changes of the set of full nodes conflict. Where every lab is a full node, that would end each pending `--add` with the
next one, so only two departures conflict.

**Consequences.**

- Any vote used to clear stale proposals, and to release the pin of an abandoned rollback. `cancel` replaces that.
- Surviving proposals have their own limit per sponsor. With one limit, eight stale ones would keep a node from proposing.
- Whether an approval is valid now depends on the receiver's config. A node that is one change behind would take the approval of a new full node for a forgery,
  and disconnect its sender. So a relayed proposal names the sender's config.
