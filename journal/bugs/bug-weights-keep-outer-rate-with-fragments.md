# With fragments, `roster weights` omits the lower outer rate

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** It proposed the weights 100, 10, 10 and 10 for a network with two fragments, and left `outer_rate` at 1.

**Cause.** It took any momentum but 0.5 for the labs' own choice, although 0.7 is the default with fragments.

**Fix.** Both commands get the default from one function. That costs nothing.

**Test.** `TestAdvisedOuterRateReplacesTheDefaultOfANetworkWithFragments`.
