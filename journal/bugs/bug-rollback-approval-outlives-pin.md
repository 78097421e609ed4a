# A rollback's approval outlived its pin

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** Two of four full nodes approved a rollback and then replaced their disks, one at a time. A third approved and stopped. The round had no model 75 s later.
`model pin` on the fourth let the other two sign, but the fourth used its own pin only after a restart.

**Cause.** Only the approving command pinned, while peers keep an approval and return it to its signer. A node looked for the checkpoint on its disk once, before the download.

**Fix.** The pins of a node's own pending approvals are the first of the missing files that it fetches after each round. A download reads a chunk from the node's own pin if the call for it fails.
Cost: the fetch of such a pin does not wait for the budget of the other missing files, and is charged to it.

**Test.** `TestApproverOfARollbackRestoresItsPinAfterALostDisk` and `TestOneNewPinResumesAStalledRollbackOnAllNodes`.
