# `explain` defaulted to a paused round

Status: fixed

Found by a model-run tester of the operator's tools. During a pause, `explain` said "the run was paused" instead of explaining the lab's last update, as documented.

Cause: the default was the last decided round.

Fix: it is the last of the status's `recent_rounds`, in which the lab could publish, or else the last decided round. A round that the lab
has missed is not skipped: the alert `jinhollow_update_accepted == 0` sends the operator to `explain` for that round.

Test: `TestExplainDefaultsToTheLastRoundInWhichTheLabCouldPublish`.
