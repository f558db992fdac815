# Client outlives the crash that resets its unlogged sequence

Case: wrong-client-outlives-the-crash-that-resets-its-unlogged-sequence

Found by a model testing the fixes for failovers. 0.4.0 has it too; the first fix was incomplete.

**How it showed.** A client got one ID twice across a crash, and two outlived their rows.

**Cause.** A column's unlogged sequence, `SET UNLOGGED` and `SELECT INTO UNLOGGED` did not count as the use of an unlogged relation.

**Fix.** They do.

**Test.** The case.
