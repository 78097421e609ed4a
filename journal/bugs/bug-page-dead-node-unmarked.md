# The status page of a dead node looked healthy

Status: fixed

Found by a model-run tester (status page). The title never changed after SIGKILL. After SIGSTOP the page looked live for 15 s.

Cause: only an answer set the title, only the request's timeout marked the page, and a hidden tab did not poll at all.

Fix: a poll without an answer for 3 s marks the page and the title while it goes on waiting. A hidden tab polls every 10 s, or as seldom as
the browser makes it. Cost: those polls.

Test: `TestPageDuringOutages`, `stopped node` and `hidden tab`.
