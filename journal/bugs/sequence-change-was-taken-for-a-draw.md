# A change of a sequence was taken for a draw

Case: `wrong-lastval-fails-after-altering-a-sequence`. Found by a model testing the changes to `lastval()`.

**How it showed.** `ALTER SEQUENCE ..; SELECT lastval()` failed with 55000. So did a call behind `CREATE TABLE` with a serial, `TRUNCATE .. RESTART IDENTITY`, `setval` or `pg_sequences`.

**Cause.** A call knows of a draw by the count of reads of the sequence's page [since the survey](../sequence-values.md). Those statements read it too.

**Fix.** Behind one of those words, the query gets another survey ahead of each statement with a call. That leaves its counts in a setting
for the transaction, `pgcarpool.reads`, where the call finds them.

**Weighed.** Leaving out the sequences that DDL has locked would miss a draw in the same query, and give an old ID.

**Cost.** One block on the server for each such statement, and no round trip.

**Still open.** The sign can be [missing too](lastval-outlived-its-end-in-a-query.md).
A page that is read without a draw in the call's own statement, by a function, or ahead of an `EXECUTE` still gives 55000 (`wrong-lastval-fails-beside-setval`). About 3,600 random queries of such statements, on each of 15 and 18, gave no wrong value.

**Tried.** Keeping `lastval()` after DDL and an insert ends that one 55000, and gives an old ID once the insert's sequence has been dropped. [The backend's counts now tell which](lastval-was-forgotten-after-harmless-ddl.md).

**Test.** In test/sessions/testdata/sequences.txt, "a query that changes or looks at a sequence ahead of its call" and the script after it.
