# Approved changes are final

**Problem.** A round agrees on one change, and no operator knows which of several approved ones comes first. Four fixes each added a case to `CheckAgreed`, and testers broke each:
a [cancellation lost silently](bugs/bug-end-ignores-its-cancellation.md), and [a delegate used the refusals](bugs/bug-delegate-blocks-approvals.md) to block its own removal.

**The rule.** A node signs an approval only if that proposal and all that have a quorum take effect, with one result, in every order. It has no exemption.

## Cancellations

| Option | Why not |
|---|---|
| Rank cancellations first | A node submits a change as soon as it has its quorum, so the open round has usually taken the target already. The cancellation would still lose silently |
| The same, and a node may submit a second change before its cut | Loses after the cut, which the signer cannot know of all nodes |
| Sign, and print a warning | The approvers learn it after they have signed |
| **Refuse** | Chosen. A change is in force within a round or two, and can then be reversed |

## Delegates

| Option | Why not |
|---|---|
| Refuse only the approval that completes a quorum | The routine change can still supersede the vote in every round, and concurrent approvals complete a quorum unchecked |
| A node that has refused its operator stops following its delegate | One proposer's node does not take the delegate's quorum, so the vote never becomes visible to the others |
| Queue the approval, and sign it after the other change | A new durable state, whose approvals can expire after the command has succeeded |
| **Delegators sign nothing in the first round after a change** | Chosen. It needs no state. Once the vote is pending, no delegator signs what would end it |

These were argued, and only the chosen ones were built.

## The naive model

`TestCheckAgreedMatchesAllOrdersOfTheApprovedChanges` applies random sets of up to four changes in every order. The pairwise check differed from it on 27 of 3,000 seeds:

- In most, three changes together took the weight of all labs, so one was lost. `checkWeightRemains` now refuses that.
- In the others, two changes together superseded a third with the same values. All values are in force then, so it stays allowed.

It now agrees on 2,000 of 2,000 seeds.

## Is the conflict rule of version 6 strict enough?

Version 5 ended a proposal with any change that named one of its settings or labs. [Version 6](surviving-proposals.md#version-6) keeps it until all its effects are overwritten.

- The stricter rule would let a delegate end any vote that names one routine setting. So it stays.
- A survivor can set a value back that a later vote has changed. That needs a further approval after that vote, by an operator who reads the text, a delegator that checks the scope anew, or a faulty node.
- `TestExpiredProposalStaysExpired` found one expiry that is not final, on 15 of 3,000 seeds: a proposal that would take the last weight is valid again once another lab has some. Honest nodes have dropped it by then,
  so somebody must send its old approvals again. It is left: a fix must keep the weights of every earlier config.

## What remains

- Two conflicting proposals that get their last approvals at the same moment, at different nodes, both pass the check. One of them expires with a warning.
- A change of the full nodes can take another change's quorum. That one stays pending, and the end of the run is refused meanwhile.
