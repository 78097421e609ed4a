# An explanation blamed endorsements that the update had

Status: fixed

Found by a model-run tester (status page). A scaled update got "too few endorsements. Endorsed by 6 of 6 full nodes".

Cause: the report took every rejection of a timely header for a short stripe. The norm is judged at the approval, after the pieces are
endorsed.

Fix: the report names a stripe only if the record has a short one, and the approvals if half of the full nodes have refused. Where the
record does not decide it, the report and the page's table name both.

Test: `TestReportOfEndorsedUpdateBlamesNoStripe`.
