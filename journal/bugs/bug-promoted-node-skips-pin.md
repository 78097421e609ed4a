# A newly promoted node approved a rollback without its checkpoint

Status: fixed

Found by a model-run tester (operator's tools). It was a lead from reading the code, which the test confirmed: just after its promotion a
node approved a rollback even to a wrong model hash.

Cause: `pinRollbackTarget` read the role from the status, which follows the configuration with a delay. The approval read it from the
configuration.

Fix: both read the configuration.

Test: `TestPromotedNodeChecksRollbackBeforeItsStatusFollows`.
