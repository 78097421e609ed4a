# Nodes with empty disks confirm to each other that round 0 is the newest

Status: fixed

**Found by** a model-run tester, on real processes of 0.5.0.

**Symptom.** Three of four full nodes start with empty directories in round 6, and reach each other first. `GET /v1/status?confirm=true` answers 200 with `finalized_round: 0`.

**Cause.** A quorum's replies prove that a history is complete, because one of them comes from a signer of the newest certificate. That fails for a signer that has lost its disk.
This is beyond the fault bound, but it is the case of the documented override.

**Fix.** A node with an empty or old directory marks its progress until it has been current. Its reply counts only once all full nodes have replied. With at most f such nodes the others are a quorum.
`--force-signing` removes the mark, so that the override still works while a node is gone for good.

**Cost.** If over f nodes have lost their disks and another one is down, nobody becomes current before the override.

**Test.** `TestNodesWithEmptyDisksDoNotConfirmEachOthersHistory`.
