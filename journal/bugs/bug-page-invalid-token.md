# An invalid token left the status page without a login form

Status: fixed

Found by a model-run tester (status page). A link whose token ended in a curly quote gave no form, even after a reload. A token of spaces
gave no message.

Cause: the link's token was stored unchecked, and the browser's refusal of the header was taken for an outage. An empty token was taken for
none.

Fix: each poll checks the stored token, and shows the form with a message.

Test: `TestPageDuringOutages`, `invalid token`.
