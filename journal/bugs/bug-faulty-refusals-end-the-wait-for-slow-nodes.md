# f refusals end the wait for slow nodes, and start backoffs

Status: fixed

**Symptom.** Two of 7 full nodes refuse every update, and two honest ones need 44 s for their pieces. Three of four seeds cut after 24 to 30 s and lost 14 to 18 of 40 updates. Two gave honest labs a backoff on their first miss.

**Cause.** The slow nodes approve update by update. The fast ones lacked nothing, so an update late in the order stalled after 15 s, and their refusals formed a quorum with the faulty ones. Those f also made it contested.

**Rejected.** Requiring f+1 refusals for a contested update. f honest refusals beside f silent nodes look the same, and such a lab then held three of four later rounds for 47 s.

**Fix.** Whenever another update is resolved, the wait for verdicts starts again, both for the timeout and towards a backoff. Six of seven seeds now accept all 40. In the seventh the grace period ends first, without a backoff.

**Cost.** Faulty labs and nodes can use that to hold a round, as they already could by giving their approvals one by one.

**Test.** `TestFaultyRefusalsBesideSlowNodesCostNoUpdateAndNoBackoff`.
