# A row's wait was taken for the table's lock

Case: `hang-speculative-insertion-freezes-table`. Found by a model testing merged statements.

**How it showed.** One insert waited for another session's unfinished `ON CONFLICT` insert, and all inserts into that table stopped.

**Cause.** A lock timeout with no context was taken for the table's lock, so the blocked row was parked again with all the others. This wait has no
context either.

**Fix.** A failure is judged by the step at which it came, never by its text. Parse and Bind lock the table, and any later wait is a row's.

**Cost.** None.

**Test.** `TestRowBehindASpeculativeInsertionWaitsAlone` in test/merging.
