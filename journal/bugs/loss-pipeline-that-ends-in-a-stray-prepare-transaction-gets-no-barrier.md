# A stray PREPARE TRANSACTION got no barrier

Case: loss-pipeline-that-ends-in-a-stray-prepare-transaction-gets-no-barrier

Found by a model testing transactions and PostgreSQL 19.

**How it showed.** Before PostgreSQL 18, a pipeline without a BEGIN that ends in PREPARE TRANSACTION commits. It was answered before that was durable.

**Cause.** The server sends the tag ROLLBACK there, and the node believed it.

**Fix.** Outside a block that tag counts as a commit if its statement is no rollback.

**Test.** The case, and the scripts of `test/sessions`.
