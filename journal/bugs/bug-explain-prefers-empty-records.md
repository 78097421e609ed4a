# `explain` took a peer's empty record

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** After two of four full nodes had replaced their disks, a light node's `explain 1` called a timely update late in 5 of 10 calls, and omitted the audit's refusal.

**Cause.** A node that starts with an empty disk opens round 1, and keeps an empty record of it. Such records counted for the median.

**Fix.** If the certified table accepts or rejects the update, a peer's record without its header is ignored.

**Test.** `TestEmptyRecordsOfReplacedDisksHideNoRefusal`.
