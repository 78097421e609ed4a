# `explain` told the lab of a duplicate update to publish earlier

Status: fixed

**Found by** a model-run review of protocol version 4, before its release.

**Symptom.** An update that the table rejected for its value digest "had too few approvals or endorsements when the grace period ended".

**Cause.** The record held only endorsements and refusals.

**Fix.** It has a flag for an endorsed update with the digest of an accepted one.

**Tests.** `TestOnlyAnEndorsedUpdateWithAnAcceptedDigestIsExplainedAsADuplicate`, `TestReportOfDuplicateBlamesNeitherApprovalsNorTheDeadline`.
