# A batch was refused for ever on a lent backend

Case: error-batch-with-a-bad-row-gets-40001-for-ever-on-a-lent-backend

**Found by** a model testing clients and connectors.

**How it showed.** A batch whose second insert reached a domain got 40001 on each try, in place of 23514.

**Cause.** A batch that the merge engine handed back counted as a single statement.

**Fix.** Only a request that is known to have one statement is lent to, whoever asks for its backend.

**Test.** [The case](../../test/known/fixed/error-batch-with-a-bad-row-gets-40001-for-ever-on-a-lent-backend.py), and `test/sessions/lent_test.go`.
