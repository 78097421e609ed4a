# After a crash during a round, `explain` omitted the audit's refusal

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** A full node was killed between the endorsements and the approvals. Its update was refused as `norm_too_large`, but its own `explain` showed no refusal and advised to publish earlier.

**Cause.** A node asked its peers only if its record had no verdict at all. The replayed WAL had the endorsements.

**Fix.** A record is flagged as partial if the node's own DAG has not decided the round. The node then asks its peers, and shows their median record unless its own has more verdicts.
Earlier releases ignore the flag, and their stored records lack it. Cost: such an `explain` can wait up to 3 s for a peer.

**Test.** `TestNodeThatCrashedBeforeTheApprovalsExplainsTheRefusal`.
