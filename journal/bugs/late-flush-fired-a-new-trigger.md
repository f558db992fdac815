# A flush that was given up fired a new trigger

Case: `wrong-late-flush-fires-a-new-statement-trigger-once-more`. A model testing merged statements found it by reading.

**How it showed.** A statement trigger that was created during a flush's slow first round trip fired once more than there were inserts, in 20 tries of 20.

**Cause.** That round trip tries a conflict clause on no rows. If it was late, the node ended the transaction by a bare Sync, which commits, without the table's check.

**Fix.** It sends `ROLLBACK` first.

**Cost.** The server logs a warning for each such flush.

**Test.** The case.
