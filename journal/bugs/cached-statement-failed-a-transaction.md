# A cached statement failed an unrelated transaction

**Found by:** a model testing sessions (`wrong-cached-statement-fails-an-unrelated-transaction`).

**How it showed:** A transaction that read `pg_prepared_statements` got 42P01 for a dropped table that it did not name.

**Cause:** The proxy parses all of a client's statements before such a query, and hid a failure only outside a transaction.

**Fix:** In a transaction block each is parsed under a savepoint. One that fails is left out of the list, as it is outside.

**Cost:** Three round trips for each statement, once in such a transaction.

**Still open** (`wrong-statement-is-parsed-ahead-of-its-request`)**:** The failure still shows in a pipeline that has run something without a `BEGIN` of an earlier request, where no savepoint is sure to be allowed. One was tried there, and the pipeline failed with 25P01.

**Test:** "a statement whose table is gone fails no transaction that lists the statements" in test/sessions/testdata/plans.txt.
