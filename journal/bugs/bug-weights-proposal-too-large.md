# `roster weights --propose` fails at 600 labs

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** The command exited with 2 when more than about 365 weights changed.

**Cause.** Each weight took a table of 45 bytes, and an amendment has at most 16 KiB.

**Fix.** A long list is written as one inline array, with about 27 bytes per lab. That alone misses the limit by 2% at 600 labs, so the command lowers
the median weight from 10 until the changes fit. If none does, it keeps the present scale and proposes the largest changes, which a later vote can
complete. Splitting the proposal at a median of 10 was rejected: between the votes, some labs would have ten times their share. Cost: coarser weights
in rosters of over about 580 labs.

**Test.** `TestAdvisedWeightsOfALargeRosterFitOneProposal`, with 300, 600 and 2,000 labs.
