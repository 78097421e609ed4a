# A language that few labs supply is learned worse than under a plain mean

Status: open

**Found by** a model-run tester of training, with the honest matrix.

**Symptom.** Unequal labs on four texts end 2.7% above the weighted mean, and three labs that are each alone with a language up to 6%.

**Cause.** The update of a lone language is larger than the others', and is clipped. The cause of the first gap is unknown, and may be noise.

With fragments, a result of 2 bits also loses much of a light lab's share. That is [no longer the default](bug-narrow-result-drops-light-labs.md).

**Attempts.** [Weights](../weights.md#what-is-not-fixed) has the variants. The best gives one light attacker far more influence, and changes the aggregate, which needs a new protocol version.

**Test.** `TestLoneLanguageKeepsItsShareOfTheStep`, which is expected to fail.
