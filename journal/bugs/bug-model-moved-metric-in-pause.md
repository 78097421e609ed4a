# `jinhollow_model_moved` stayed 1 during a pause

Status: fixed

Found by a model-run tester (operator's tools). The ledger had `model_moved: false` for the same round.

Cause: the metric came from `recent_rounds`, which omits paused rounds and those in which the lab has weight 0.

Fix: it follows from the last decided round itself.

Test: `TestModelMovedMetricFollowsPause`.
