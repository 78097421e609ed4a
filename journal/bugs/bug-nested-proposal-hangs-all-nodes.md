# One deeply nested proposal blocked every event loop

Status: fixed

- **Found by:** a model-run tester of faulty members.
- **How it showed:** A full node proposed `[settings]` with one key of 6,000 dotted parts. No node finalized a round for 90 s, and each grew to 1.45
  GB.
- **Cause:** `Settings.Override` encodes its argument and decodes it again, in time that is cubic in the depth. The pool verified proposals under a
  mutex that the event loop takes. `Transition.Verify` parsed an amendment before it compared its digest.
- **Fix:** `Override` refuses a path above 128 bytes. The pool verifies without its mutex. A transition is parsed only once its digest is the
  certified one.
- **Test:** `TestAmendmentOfAnyShapeIsCheapToRefuse`, `FuzzAmendmentCost`, `TestUncertifiedAmendmentIsNotParsed`. The first two bound the allocated
  bytes, which do not depend on the load of the machine.
