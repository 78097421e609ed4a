# Requests for explanations froze the status page

Status: fixed

Found by a model-run tester (status page). With 20 rejected labs and half of the full nodes stopped, a light node's page showed "open" for
10 to 15 s without a mark.

Cause: the page requested 20 explanations at once. Each waited for peers, and they took all six of the browser's connections.

Fix: `ExplanationLoader` has at most two requests for the table and one for the selection, and aborts those that are no longer shown. Cost:
the table's reasons load two at a time.

Test: `TestPageDuringOutages`, `slow explanations`.
