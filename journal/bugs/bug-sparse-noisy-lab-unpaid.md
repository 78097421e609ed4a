# An honest sparse lab with noisy labels is taken for noise

Status: fixed

**Found by** a model-run tester, on real nodes. Release 0.5.0 pays it.

**Symptom.** A lab that trained a third of the values on very noisy labels was unpaid in 15 of 24 rounds.

**Cause.** The [test for sparse noise](bug-sparse-forgery-paid.md) expected a signal in proportion to the touched values, whatever their noise.

**Fix.** The expected signal of a sparse lab falls with its norm above the typical one. The tester's lab is paid in 24 of 24 rounds, also on two new seeds. [Honest credit](../honest-credit.md#sparse-labs-with-noisy-labels) has the options.

The same search found that the tolerances for reuse and reversal took the typical lab's number of signs for a sparse lab too. That cost a lab with a fifteenth of the values 1 of 30 rounds. They now take its own.

**Tests.** `TestSparseLabWithNoisyLabelsIsPaid` and `TestChanceInFewSignsCostsASparseLabNoCredit`.

**Cost.** Sparse forgeries of several times the honest size are mostly paid. A lab whose noise makes its updates over 32 times the honest size is still unpaid, as oversized.
