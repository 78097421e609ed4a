# A lab that is added again after a handover is told that its key is refused

Status: open

- **Found by:** a model-run tester of the clients.
- **How it shows:** A lab is removed, all full nodes are replaced but keep running, and their successors add the lab again. Its node reports `key_refused`, and its trainer exits.
- **Cause:** The node knows only the former full nodes. They have seen its removal, and learn of no later vote.
- **Failed attempt:** If removed nodes refuse no key, [a removed lab waits without end](bug-added-lab-told-not-in-roster.md). The two cases look the same to them.
- **Test:** `TestLabThatWasAddedAgainAfterAHandoverIsNotRefused` is expected to fail.
