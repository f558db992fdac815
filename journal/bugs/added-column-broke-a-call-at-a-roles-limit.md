# An added column broke a prepared call while its role was at its limit

Case: `wrong-added-column-breaks-a-prepared-call-while-its-role-is-at-its-limit`. Found by a model testing clients.

**How it showed.** A prepared `SELECT * FROM f()` got 0A000 after `ADD COLUMN`, if its role's open transactions filled its `CONNECTION LIMIT`.

**Cause.** [The look at the catalog](added-column-breaks-a-prepared-call.md) needed a further backend of that role.

**Fix.** It can also run on the client's own backend, under a savepoint or ahead of a request's first statement. That comes first unless another is free at once. Either is tried if the other explains nothing.

**Cost.** On the client's own backend, the look's reads refute its check.

**Left.** With no further backend, the call still fails in a snapshot that is older than the migration, and late in a pipeline without a block.

**Test.** The case.
