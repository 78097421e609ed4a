# A successor was founded from an old model

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** On a node that was catching up, `genesis successor` exited with 0 and took round 2 instead of 14.
- **Cause:** The command took any `stall_reason` for a stalled run, and then the node's last finalized round.
- **Fix:** Without `--round` it waits up to 30 s until the node holds the model of its last certificate, the round is stalled or lacks a third of the full nodes, and another full
  node has confirmed since the command's start that no later round is certified. It reads the roster only then. `--network-id` replaces the confirmation
  ([a sole survivor](bug-sole-survivor-founds-stale-successor.md) needs it or `--round`). One confirmation can come from a peer that is equally behind, so the survivors still compare their ids.
- **Test:** `TestSuccessorWaitsForTheLastCertifiedModel`, `successor.txtar`.
- **Cost:** A survivor whose peers have already stopped their old nodes needs `--network-id` or `--round`.
