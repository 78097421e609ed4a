# One false score takes the reputation of all light labs

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** Beside a lab of weight 12, seven labs had weight 1. One of them gave the heavy lab the highest effect. In the same round the reputations of the six others fell from 255 to at most 5, and stayed there.

**Cause.** A lab does not score itself, so the scorers of a heavy lab can have just over the faulty weight F. The median has at least the rank F, so that false scores cannot lower it, and that was then the highest score. The heavy lab's median set the target of all others.

**Fix.** The target comes from a second median, of the rank `min(X/2, X-1-F)`, which false scores cannot raise above all honest ones. A lab's own deficit still uses the first. They are equal if the scorers have over 2F.

**Test.** `TestFalseScoresMoveNoStandingAtAnyWeights`, on 300 random rosters.

**Cost.** Faulty scorers of a heavy lab can lower the target, and so keep their reputation until an anomaly takes it.
