# A lab that is added again after a handover is told that its key is refused

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it shows:** A lab is removed, all full nodes are replaced but keep running, and their successors add the lab again. Its node reports `key_refused`, and its trainer exits.
- **Cause:** The node knows only the former full nodes. They have seen its removal, and learn of no later vote.
- **Failed attempt:** If removed nodes refuse no key, [a removed lab waits without end](bug-added-lab-told-not-in-roster.md). The two cases look the same to them.
- **Why no local rule helps:** The lab receives the same bytes whether or not it was added again, because only nodes that it does not know have seen that vote. So a separate, non-terminal refusal by former full nodes would also leave a removed lab's trainer waiting.
- **Rejected:** Former full nodes could send a removed key the transitions, by which it would find their successors. That gives a removed lab a connection and the later rosters, which the transport promises to refuse.
- **Fix:** The successors [announce the vote](../announced-rosters.md) to the former full nodes, which then accept the key and serve the certificates that lead to the successors.
- **Test:** `TestLabThatWasAddedAgainAfterAHandoverIsNotRefused`.
