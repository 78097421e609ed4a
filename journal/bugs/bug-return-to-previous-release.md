# The changelog and an alert advised a return to 0.4.0 that fails

Status: fixed

- **Found by:** a model-run tester, with real processes of both releases.
- **How it showed:** One of four full nodes upgraded before the pause. Its alert said to start the previous release on the same directory. 0.4.0 then exited with
  `signer.json: this program does not support version 3`. No data was lost.
- **Cause:** The certified handover added a migration that rewrites the signer's record and deletes the registry of sessions. No test runs an earlier binary on a migrated directory.
- **Options:**

  | Way back | One of four full nodes | Two of four |
  |---|---|---|
  | Delete `signer.json` and `FORMAT`, so that 0.4.0 recovers as from a lost disk | Abstained through round 12, from round 9 | The network stalled, as after more than f lost disks |
  | Start 0.4.0 on a copy of the stopped node's directory | Not run | Both were accepted again after at most two missed rounds, and upgraded later |
  | Keep a record that both releases read | Not built: each release would have to account for the other's sessions, and an error would sign twice | |

- **Fix:** Only of the advice: 0.4.0 still cannot open a migrated directory. The changelog and the alert name the copy. It is current, because a node of 0.5.0 signs nothing before a quorum of its own release has answered.
  A lab without a copy takes no part until more than two-thirds of the full nodes have upgraded.
- **Test:** `TestAlertTellsALabThatUpgradedEarlyToWaitOrRestoreACopy`.
