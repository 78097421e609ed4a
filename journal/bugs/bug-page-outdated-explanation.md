# The status page kept an outdated explanation

Status: fixed

Found by a model-run tester (status page). After a rollback or an unban the page showed the old text, such as "Round 62 is undone" for a
restored round.

Cause: the page cached the explanation of a decided round for good, but its last lines depend on later rounds.

Fix: the selected explanation is not cached, and loads again after each round and each new proof. A refresh by timer was rejected: a light
node asks random full nodes, so the text would change every few seconds. Cost: one request per round while an explanation is open.

Test: `TestPageDuringOutages`, `changed explanation`.
