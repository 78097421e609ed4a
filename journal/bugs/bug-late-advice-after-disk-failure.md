# After a disk failure, a node advises to publish after the deadline

Status: fixed

**Found by** a model-run tester of the [deadline query](../deadline-query.md), on real nodes, before its release.

**Symptom.** A light node's fsyncs failed from an early closing into the last quarter of the next round. It was then current, and advised 28.7 s when 14.7 s remained.
A trainer that read the advice once was `missing`, in 12 of 12 cases.

**Cause.** The node stays current in the catch-up during a disk failure, but handles the certificate only afterwards. Its first deadline is then half a period away, and the advice only halves that until samples arrive.

**Fix.** For at most 10 s after a disk failure, the status is not current until the samples have bounded the deadline. That takes one round trip. Other nodes still wait for no sample.

**Test.** `TestFirstAdviceAfterADiskFailurePrecedesTheDeadline`. The simulator's `disk_full` did not show the bug in 17 variants.
