# A node that resumed after a pause suspended a correct neighbour

Status: fixed

- **Found by:** a simulation of 201 full nodes, of which 60 were paused for a minute.
- **How it showed:** 1.4 s after the pause, a node suspended a correct neighbour as a flooder, also for the following rounds.
- **Cause:** The node adopted the round's certificate, and then received the round's events, 1.2 MB from that neighbour. A certified round ignores events, so they counted as redundant input.
- **Fix:** A certified round does not charge the events and fetch replies that it ignores. Their cost is still bounded by the peer's rate limit.
- **Test:** `TestEventsThatFollowTheCertificateAreNoFlood`.
