# Two restarts hid the registration of a copy, and both directories signed

Status: fixed

**Found by** a model-run review of protocol version 5, before its release.

**Symptom.** A stopped node's directory is copied, and the copy resumes the round. The original then starts twice, and stops each time before it has a reply.
Its next start is confirmed too. Unless the key check or a neighbour has connected the two, both may sign a header, which bans the lab.

**Cause.** A reply listed only the key's two greatest registrations. Each start raises the generation, so both were those of the caller's own directory.

**Fix.** A reply also lists the first eight of the round, which the WAL already had, and the caller checks those that its directory has not signed.
A registration can still be hidden if eight precede it in one round. [The guarantees](../../docs/guarantees.md#when-an-honest-lab-can-sign-twice) list that in case 2.
Abstaining whenever a node has dropped one would close it, but a restart loop on more than f nodes would then stop a stalled round for good.

**Test.** `TestRestartsDoNotHideTheRegistrationOfACopy`.
