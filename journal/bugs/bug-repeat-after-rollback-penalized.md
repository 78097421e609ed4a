# After a rollback, an honest repeat is punished as a replay

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** After a rollback by four rounds, a lab with a deterministic trainer repeated an undone update, which the audit accepts as a `repeat`. It got the harm 255, and its next four updates, all new, were unpaid.

**Cause.** The node compared each update with those of the last 8 cycles, also where a rollback had undone them.

**Fix.** The anomalies and the responses omit the undone rounds. Exempting only the `repeat` would not do: the following updates resemble the undone ones too.

**Test.** `TestRepeatsAfterARollbackAreNoReplays`, with 1 and 2 fragments.

**Cost.** An altered replay of an undone update is paid once. An exact one is still refused.
