# A restarted sequence was taken for a new one

Case: `wrong-restarted-sequence-loses-its-last-values`. Found by a model that read the journal's limits.

**How it showed.** A sequence was restarted 30 values before its end, and of 60 concurrent inserts fewer than 30 got an ID.

**Cause.** After `RESTART WITH`, or `setval` with `false`, `pg_sequence_last_value` is NULL until the next draw. The [test for its end](failed-batches-used-up-a-sequence.md) took that for the start.

**Fix.** The test then queries the sequence itself, if the role may.

**Cost.** One query in a sequence's first flush, and a longer expression in each. Not measured.

**Second fix.** That query needs `SELECT` on the sequence, which an insert does not, and for other roles the sequence was still taken to be at its start. Now the test fails for them, and
the rows of that one batch run alone. The first of them makes the position visible. So such a role's first batch into a new table is split, and leaves an error in the server's log.

Exempting a flush of one row was tried, to spare every new table that error. The case then stored 29 rows of 30: such a flush can draw and still roll back.
Drawing once to find out would waste the first ID of every new table. On PostgreSQL 18, `pg_get_sequence_data` and `pg_sequences` were tried too, and give such a role NULL.

**Tests.** `TestLastValuesOfARestartedSequenceAreNotWasted` and `TestRestartedSequenceThatItsRoleMayNotQuery` in test/merging.

**Left.** A role with no right at all on a sequence, as for an identity column, never sees its position. Its rows merge if the sequence has a million values or more, and
the batch that meets the end wastes the last ones, as any batch that is sent again leaves a gap.
