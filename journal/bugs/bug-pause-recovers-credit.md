# A lab that paused recovered its credit

Status: fixed

**Found by** a model-run developer, who read the rule.

**Symptom.** Scores act a cycle later, so the first forged update is paid. Harm fell while a lab published nothing, so it could earn credit for one rescaled replay every five rounds, without training.

**Fix.** Harm falls only in a round that has an anomaly of the lab, or of no lab.

**Test.** `TestHarmDoesNotRecoverWhileALabHasNoUpdateToScore`.
