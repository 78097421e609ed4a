# With very long steps, a starting trainer misses two rounds

Status: open

- **Found by:** a model-run tester of the trainers' fixes.
- **How it showed:** With `overlap=False`, a period of 20 s and steps of 13.5 s, the first two rounds were `missing`.
- **Cause:** From reading: the [deferral of a short first update](bug-late-starters-discard-carried-work.md) introduced it. After the load, deferred steps wait for one more step, which ends after the deadline.
- **Fix:** None was tried. The deferral stays, because without it a late starter erases other labs' work.
- **Test:** `test_deferred_steps_that_are_due_are_published_at_load`, expected to fail.
