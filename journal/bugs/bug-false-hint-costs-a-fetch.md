# A relay's false hint costs each event a fetch

Status: fixed

**Found by** a model-run tester, by reading. A unit test confirms it.

**Symptom.** A faulty relay that delivers an event first adds a hint with a false hash. The node needs a further round trip to admit the event, and discards the correct copy as a duplicate meanwhile.

**Cause.** Hints are not signed. When the digest of the parents did not match, the node requested their hashes, although its own first branches had them.

**Fix.** The node tries again without the hints before it requests anything. After a real fork a false hint still costs one fetch, as a missing one does.

**Test.** `TestFalseHintWithoutAForkCostsNoFetch`.
