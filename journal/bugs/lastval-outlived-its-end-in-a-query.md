# `lastval()` gave an ID that its own query had ended

Found by models testing `lastval()` and session state.

**How it showed.** One query drew from a sequence, dropped it and called `lastval()`. Another had `DISCARD SEQUENCES; EXECUTE e`.
Both got an earlier ID where a direct client gets 55000.

**Cause.** The session's value is written into a call before the query runs, and yields only to a count of reads. A dropped sequence leaves no count.
And the text of a prepared statement does not show the `DISCARD` ahead of its `EXECUTE`.

**Fix.** In a transaction with DDL that may draw, `lastval()` is left to the server behind an insert or `nextval` that a `DROP` or `ROLLBACK` follows.
A statement that is executed behind `DISCARD SEQUENCES` gets none of the session's values.

**Cost.** If that insert drew nothing, the call fails with 55000, as it already did in the next query (`wrong-lastval-fails-beside-setval`).
A statement is given to the backend once for each query, so its last `EXECUTE` decides for the earlier ones too.

**Weighed.** Counting the reads of locked relations that are gone would take a dropped table for a sequence.

**Still open.** The query's text must show both the draw and the drop. It does not if a function does either, or for `ON COMMIT DROP`
(`wrong-lastval-outlives-a-sequence-dropped-in-its-query`). Distrusting every call behind DDL would fail far more queries that work directly.

**Tests.** In test/sessions/testdata/sequences.txt, "a draw whose sequence is gone ahead of the call" and the script after it.
