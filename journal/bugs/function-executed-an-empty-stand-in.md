# A function executed an empty stand-in

Case: `loss-function-executes-an-empty-stand-in-for-a-prepared-insert`. Found by a model testing sessions.

**How it showed.** A function's `EXECUTE` of a prepared insert succeeded, and stored nothing.

**Cause.** Where only a statement's name matters, as for a second `PREPARE`, a `DEALLOCATE` or a failed transaction, the backend got an empty one. Unproved code is not always lent the real ones first.

**Fix.** Stand-ins are closed ahead of any unproved code. One that the same query needs has a text that fails.

**Since then.** Such a call [also works](shared-code-missed-prepared-statements.md) under `unproved-code=share`. It still gets an error between two `LOCK`s of one query, which is the open case `error-function-cannot-execute-a-statement-between-two-locks`.
