# Replacing disks deleted all but four proofs against a lab

Status: fixed

**Found by** a model-run tester of upgrades and recovery procedures.

**Symptom.** After four full nodes had recovered from a lost disk in turn, 8 of 12 punishments had no proof anywhere.

**Cause.** A request named only the lab, and any reply ended the fetch.

**Fix.** A node derives from the tables which punishment lacks a proof, and names its round in the request, in an optional field. If any lab was ever punished,
a start reads the earlier tables again, 64 per second.

**Test.** `TestProofOfEveryPunishmentIsFetched`.
