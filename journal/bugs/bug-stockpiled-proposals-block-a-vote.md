# A delegate with an accomplice can get a vote refused for several rounds

Status: open

**Found by** a model-run tester, on real processes, in 2 of 2 runs.

**Symptom.** Three of seven full nodes delegate. The delegate collects their approvals of six routine proposals, and a second faulty node completes one in each round. The other operators' conflicting vote was refused six times, and passed in the seventh round.

**Cause.** `followDelegate` pauses new approvals after a change, but those that were given earlier stay valid. By reading, the limit of 8 pending proposals per signer bounds the delay.

**Possible fix, not built.** A delegator signs no further proposal while an earlier one of its delegate is pending.

**Test.** None yet.
