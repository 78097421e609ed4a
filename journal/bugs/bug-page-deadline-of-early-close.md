# The status page said that the deadline had passed after an early close

Status: fixed

Found by a model-run tester (status page). A round in which every lab had published showed "Deadline passed" 0.2 s after it opened.

Cause: `describeDeadline` took every phase after `open` for a passed deadline.

Fix: only an open round shows a deadline. The timeline calls the step "close", and the alert of an agreed proposal no longer announces a
deadline in 0 s.

Test: `TestPageShowsEveryAlertOfRealNodes`, `early close`.
