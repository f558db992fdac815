# A restarted sequence was taken for a new one

Case: `wrong-restarted-sequence-loses-its-last-values`. Found by a model that read the journal's limits.

**How it showed.** A sequence was restarted 30 values before its end, and of 60 concurrent inserts fewer than 30 got an ID.

**Cause.** After `RESTART WITH`, or `setval` with `false`, `pg_sequence_last_value` is NULL until the next draw. The [test for its end](failed-batches-used-up-a-sequence.md) took that for the start.

**Fix.** The test then queries the sequence itself, if the role may.

**Cost.** One query in a sequence's first flush, and a longer expression in each. Not measured.

**Test.** `TestLastValuesOfARestartedSequenceAreNotWasted` in test/merging, whose `setval` part was seen to fail without the fix. `TestUnusedSequenceThatItsRoleMayNotQueryMerges` guards the other roles.

**Left.** That query needs `SELECT` on the sequence, which an insert does not. The case now uses a role without it. Drawing once to find out would waste the first ID of every new table,
and running rows alone until the first draw would split every new table's first batch.
On PostgreSQL 18, `pg_get_sequence_data` and `pg_sequences` were tried too, and give such a role NULL.
