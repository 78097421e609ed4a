# Four valid registrations of one light lab crash a quorum of full nodes

Status: fixed

**Found by** a model-run tester, on real processes of 0.5.0.

**Symptom.** A lab sends its departure to three full nodes and its absence to the fourth, and then registers two sessions. The three panic with
`own event 2 in round 2 does not extend the own chain`, and again after a restart in that round, because their WALs hold the registrations.

**Cause.** The node asked whether a registration may replace the one in the view of all events that it follows. Validity asks that of the self-parent's view.
The rule is not monotonic: a session may replace an absence in any event, but not the lesser departure.

**Fix.** The node also calls `Graph.MayCarry` with its self-parent, as admission does. Such a registration waits for the deadline event. Validity is unchanged, so it costs nothing.
Letting a session replace everything up to an absence was rejected: sessions of generation 0 could then follow each other in any number of events.

The rules for headers, evidence, changes and tickets are monotonic, so what is new to the followed view is also new to the self-parent's.

**Test.** `TestRegistrationThatMayNotFollowTheSelfParentWaitsForTheDeadline`, which has a second trigger: a session of generation 0 in place of the departure.
