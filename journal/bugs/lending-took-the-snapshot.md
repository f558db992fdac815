# The proxy's own statements took a transaction's snapshot

Found by a model that reproduced the limits which the journal listed.

**How it showed.** After `BEGIN`, `SET TRANSACTION ISOLATION LEVEL ..; SELECT .. FROM pg_prepared_statements` got 25001, and so did an `EXECUTE` of a statement that
had come by Parse. Behind `LOCK` or `SET TRANSACTION`, an insert's `lastval()` got 55000.

**Cause.** Statements are parsed ahead of the query that needs them, which takes the snapshot. The survey of sequences would too, so it was left out.

**Fix.** The `LOCK` and `SET TRANSACTION` with which such a query starts are run beforehand as well. Running them again changes nothing, so the query goes unchanged.

**Cost.** Such a query takes its locks before a syntax error further on is found.

**Still open.** That does not hold for `DEFERRABLE` and `SNAPSHOT`, or behind another statement, which may change what a `LOCK` means. See [execute-was-parsed-too-early](execute-was-parsed-too-early.md).

**Test.** "SET TRANSACTION comes before the statements that its query lists or executes" in test/sessions/testdata/plans.txt, and "a call behind LOCK or SET TRANSACTION" in sequences.txt.
