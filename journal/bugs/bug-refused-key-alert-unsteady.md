# The alert of a refused key came and went

Status: fixed

Found by a model-run tester (status page). A lab that was removed while it was offline named other full nodes with each poll, and up to half
of the polls had no line about its key. A removed full node waited for itself.

Cause: a dial for a call counted as a success after the TLS handshake, and so cleared the peer's failure. In TLS 1.3 the refusal of a
client's key arrives only afterwards. The nodes that a round awaits included the node itself.

Fix: a dial succeeds only with the peer's hello. When more than f full nodes refuse the key, one alert says so in place of the list.
`waiting_for` omits the node itself.

Test: `TestAlertOfRefusedKeyIsSteady`, which also fails with the new alert alone, and `TestPageShowsEveryAlertOfRealNodes`, `membership`.
