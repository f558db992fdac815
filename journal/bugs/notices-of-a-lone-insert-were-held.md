# The notices of a lone insert were held

Case: `wrong-notices-of-a-lone-insert-wait-for-its-end`. Found by a model reading the code against PostgreSQL's source.

**How it showed.** A long `INSERT .. SELECT` in autocommit showed no progress.

**Cause.** All its replies waited for its outcome.

**Fix.** Notices go out while it still runs.

**Cost.** None.

**Test.** The case, in test/known/fixed.
