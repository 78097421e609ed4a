# The status page

## Login

The link that `localnet` prints must open the page logged in, and a site in the operator's browser must not be able to publish.

| Option | Why not |
|---|---|
| A cookie | Cookies ignore the port, so every server on 127.0.0.1 would receive it, and the browser would attach it to their requests |
| The token in the query | It reaches proxies' logs and the `Referer` header |
| No token for reading | Any site could read the roster and the neighbours through DNS rebinding |
| **The token in the fragment, then in session storage** | Chosen: it is sent only as a header, which another origin cannot set without a CORS approval |

## 600 labs on one screen

A table of 600 rows hides the three that matter. The page draws one 11-pixel cell per lab and sorts the excluded labs to the
top of the table. A DAG of 600 creators has thousands of events with up to 599 parents each, so the node sends 12 evenly
spaced creators, with the edges among them and the totals of the whole graph. Edge opacity falls with the edge count.

Lab names are untrusted. The scripts create only text nodes, and the content security policy requires Trusted Types, so an
`innerHTML` added later would throw. A name with a right-to-left override is isolated in `bdi`.

There is no chart library and no build step: the scripts are served as they are written.

## The whole run

Losses stayed on each lab's node, and nothing counted tokens. Where the two numbers travel:

| Option | Result |
|---|---|
| Beside the step count, in the pieces' trailers and the aggregate | Not built. Nodes prune aggregates, a round without a step has no records, and the offline ledger reads only round documents |
| Gossip of its own | Not built. A new message to limit, a lab could tell members different numbers, and a node that joins would lack the past |
| **In the signed header, and from there in the table** | Chosen. 16 bytes per lab in each, and none without a report. Two headers that differ only in it are an equivocation, as before |

The loss is a float64, because a float32 that is printed in JSON and read through a double does not always return. Tokens are at most 2^40, so that no liar can overflow a sum.
The chart shows the median, and a node sums the rounds in at most 0.5 s per poll, with at most 512 rounds of losses. An excluded update's report is lost, which suits a ledger.
The section adds about 290 pixels, so the test of the page's height now allows 1,700.

## What the screenshots changed

The model hash was cut off at 1,400 pixels, and at phone width the table columns shrank to two characters; tables now scroll
inside their card. In a run of 600 labs, header events squeezed the witnesses into the last 5% of the DAG's width, and all
rejected labs showed the same generic reason; witnesses now get wider columns, and the table shows the signed refusals.
The first version also fetched the selected lab's explanation inside every poll, which on a light node
means a call to its peers every 2 s.

## Keyboard

A handler returned `false` for every key but Enter, which cancels the key. The test typed with `chromedp.SendKeys` and passed,
because that sends the character as a separate event, which no handler can cancel. The tests now attach the character to the
keydown event, and also drive Firefox through WebDriver BiDi.

Each poll replaced whole sections, and with them the focused element. Sections are now updated in place, and the focus follows
an item's key when rows move. A list is one tab stop, since 600 rows would otherwise stand between two controls.

## Two failures on slow machines

With 600 labs and an open explanation the page was 1,397 pixels high, and its test allows 1,400. A slow round adds a legend that wraps, so the test failed in 8 of 10 runs
under the race detector on loaded cores. The list of labs is now shorter while an explanation is open, which leaves 90 pixels.

The API grants slots to the newest request first. It took a request's age from the start of its handler, so the late goroutines of a burst of stalled connections overtook a later
trainer, which was then aborted as idle: 6 of 210 runs on loaded cores. A connection's first request now has the time of its accept: 0 of 210.
