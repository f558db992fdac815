# An isolation level came behind lent statements

Found by a model testing prepared statements, as a lead.

**How it showed.** In a block, `SET transaction_isolation = ..; SELECT .. FROM pg_prepared_statements` got 25001. So did `BEGIN ISOLATION LEVEL`.

**Cause.** Lending the statements takes the snapshot. Only the spelling `SET TRANSACTION` was run ahead of that.

**Fix.** The other spellings are too, at the cost of one statement.

**Test.** The fifth script of test/sessions/testdata/reparsed.txt.
