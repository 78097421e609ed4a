# Postponed events hid a gap from the repair

Status: fixed

**Found by** a model-run review of the [limits on floods](bug-floods-on-saturated-cores.md).

**Symptom.** A node received a burst of over 128 events of one creator, which faulty labs can make an honest one emit. The first event lacked a parent for 15 s, as in an outage.
The node then requested none of that creator's events again, although neighbours announced them. Only another creator's event that cited them made it fetch them. This was seen in a unit test, not on real processes.

**Cause.** The verified events at the start of the burst expired. The postponed ones above them still counted as received, so the repair saw no gap.

**Fix.** Postponed events stop counting as received once the node lacks an event below them.

**Cost.** After such an expiry the node verifies those events again, as it does for any other creator.

**Test.** `TestExpiredEventsBelowPostponedOnesAreRepaired`.
