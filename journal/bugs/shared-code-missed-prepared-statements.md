# Shared code missed its client's prepared statements

Case: `wrong-shared-unproved-function-misses-its-clients-prepared-statement`. Found by a model testing sessions.

**How it showed.** Under `unproved-code=share`, a function's `EXECUTE` of a computed name got 26000.

**Cause.** Only owners were lent all their statements.

**Fix.** Others are too, ahead of unproved code, and a function's `DEALLOCATE` is followed.

**Cost.** A round trip for each statement in each such transaction. A driver's cache of hundreds would make that setting useless. So a client that has not used `PREPARE` is lent nothing
if it has over 16 statements, or if the catalog is closed, where every query is unproved. The manual lists that among the setting's risks.

**Test.** `TestSharedUnprovedCodeFindsItsClientsStatements`.
