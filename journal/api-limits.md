# Limits of the HTTP API

## Problem

A connection needed no token to hold a descriptor for 20 minutes, and four stalled uploads delayed a good one by 60 s.

## Options

| Option | Result |
|---|---|
| Shorter timeouts | They multiply with the backlog, and end slow but honest transfers |
| Stop accepting at a limit | Idle connections then lock the trainer out |
| First-come queue, and abort stalled holders | 300 stalled requests at 0.5 s for each 2 delay a good one by 75 s (arithmetic) |
| Newest first, and abort any request after 50 ms when all 64 slots are taken | Failed the test: the backlog aborted the good update while it waited for an upload slot |
| **Newest arrival first in every pool; abort after 0.5 s in a class, and after 1.5 s overall** | Chosen |

Nothing is aborted unless another request is waiting. Without a token a sender reaches only the table of idle connections,
where the host with the most connections loses its oldest.

## Result

`TestStalledClientsNeitherDelayUpdateNorExhaustDescriptors` opens 300 connections and then publishes. Whole test, one run:

| Connections | Seconds |
|---|---|
| Idle, or a stalled body without the token | 0.25 |
| Long polls or stalled proposals, with the token | 1.6 |
| Stalled updates, with the token | 2.1 |

The delay with the token occurs only in the first seconds after such a burst. A sender that has the token and keeps opening
requests [needs a further rule](bugs/bug-token-holder-starves-requests.md).
