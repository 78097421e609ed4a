# A late `model rollback` proposed a second rollback

Status: fixed

Found by a model-run tester (operator's tools). An operator who ran the command after the quorum's rollback had taken effect opened a new
proposal. It blocked `model pin --remove`, and its approval would have discarded the training since.

Cause: the command always proposed, and a rollback is valid in every configuration.

Fix: the command approves a pending proposal by its digest. Without one, it refuses the target of the last rollback unless `--again` is
given. Cost: the first proposer of an intended repetition needs that flag.

Test: `cmd/jinhollow/testdata/script/rollback.txtar`.
