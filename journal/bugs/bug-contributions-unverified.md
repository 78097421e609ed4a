# Contributions come from a damaged aggregate

Status: fixed

**Found by** a model-run tester of disk faults, and one of the HTTP API.

**Symptom.** After a flipped bit or a zeroed tail in an aggregate, `contributions` answered 200 with wrong steps or no labs. The same bytes fed
`clip_factor`, the page and `roster weights`.

**Cause.** `ListContributions` read the file without comparing it with its certificate.

**Fix.** It opens the file as the model reader does. Damage gives 503, and starts the repair. Cost: each request hashes the aggregate.

**Test.** `TestContributionsOfADamagedAggregateAreRepairedFirst`.
