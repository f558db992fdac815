# lastval() missed the draws of a new trigger

Case: `wrong-lastval-misses-the-draws-of-a-new-trigger`. Found by a model following leads.

**How it showed.** An insert of many rows waited for a migration that added a trigger, which drew only from the third row on. All rows got the client's earlier ID.

**Cause.** From its third call, `lastval()` watched only the sequences that a proof had named ahead of the wait.

**Fix.** Each call first asks whether the backend has heard of a change to any relation since before that proof was verified, by [the look](../new-names.md#the-look). If so, it runs the exact test.
So does each call of a statement that runs a function, since that can be replaced with no such sign.

**Cost.** The exact test is [a query for each call](lastval-ran-a-query-for-each-row.md), about 0.15 ms. A bulk statement pays that if it runs a function or trigger, or from the moment of any DDL or `ANALYZE`.

**Test.** `TestLastvalSeesALateDrawByAMigrationThatItWaitedFor` in test/sessions.
