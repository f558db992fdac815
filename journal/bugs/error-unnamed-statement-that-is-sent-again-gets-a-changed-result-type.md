# An unnamed statement got a changed result type

Case: `error-unnamed-statement-that-is-sent-again-gets-a-changed-result-type`. Found by a model testing merged reads and shared plans.

**How it showed.** `INSERT .. RETURNING *` got 0A000 between two steps of a migration.

**Cause.** The failed guard's rollback freed the lock of the Parse, and only the Bind was sent again.

**Fix.** A guard never rolls back a transaction that holds a Parse's locks. In a block it goes back only to a savepoint behind the Parse.

**Test.** The case, in test/known/fixed.
