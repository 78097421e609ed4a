# An update of 100 times the honest size is paid

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** The adversary `scale` was clipped, and earned all its credit. Release 0.4.0 refused it.

**Cause.** The audit's bound on the norm had refused honest labs and was deleted. No score replaced it, because the sketches are taken after the clipping.

**Fix.** A signature has its piece's norm. An update has the anomaly 1 if it is 32 times as large as a reference that faulty labs cannot lower below the honest median, unless its lab's weight explains that.

**Test.** `TestOnlyUpdatesFarAboveTheHonestSizeAreNotPaid`.

**Cost.** The reference can be the largest honest norm, so a slow lab's update times 50 can stay below the bound. A lab that is really 32 times as large as the others needs a weight that says so. An [occasional oversized update](bug-lazy-forgeries-paid.md) is paid.
