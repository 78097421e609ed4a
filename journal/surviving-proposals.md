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

## Version 6

**Problem.** Testers showed that a [delegate could end any vote](bugs/bug-delegate-ends-proposals.md) by a shared subject or by the age limit, and that [an expiry was not final](bugs/bug-expired-proposal-returns.md).

| Option | Why not |
|---|---|
| Delegators refuse whatever would end a pending proposal, and nothing else changes | A delegate that always has a change under way ends each new proposal before they see it. And one faulty node's pending `state = "ended"` would block every delegated pause |
| Routine changes never end other proposals | The protocol would need the list of routine settings, which is each node's own policy |
| Check a proposal under every config since its base | Makes every expiry final, but costs a parse per config, and so needs the age limit |
| **Only the roster and rollbacks conflict. Otherwise a proposal ends once all its effects are overwritten** | Chosen |

These were argued, and only the last was built. A change can supersede only a proposal that does no more than itself, so a delegate reaches only the settings of its scope.
Effects are differences between configs. With the named keys instead, a proposal that repeats one present value could become a no-op, and valid again later.

The age limit only bounded a list, which is now linked and grows with the archive. The text's hash prevents replays. The first option remains for what the protocol cannot tell: a duration outside
the delegated range, or a light node that takes a pending full node's name. Delegators also wait while any proposal has its quorum, because a round agrees on one change.
