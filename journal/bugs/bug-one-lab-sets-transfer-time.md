# One slow lab moved every lab's publish advice to half a period

Status: fixed

**Found by** a model-run tester (delivery timeouts and timers).

**Symptom.** One of six labs was cut off for 45 s during an early round. The lead of healthy labs rose from 2.7 s to 30 s for four rounds.

**Cause.** The transfer time ran until over nine tenths of the updates were endorsed, which with up to ten labs is all of them.

**Fix.** It also ends when all updates but one are endorsed. Before the deadline it is extrapolated from two thirds of them, if the rest starve, so several slow labs do not raise it either.

**Test.** `TestOneSlowUploadDoesNotCountAsASlowTransfer` and `TestTwoSlowUploadsInAnEarlyRoundDoNotCountAsASlowTransfer`.
