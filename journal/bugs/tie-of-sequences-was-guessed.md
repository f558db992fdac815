# A tie of two sequences was settled by a guess

Case: `wrong-lastval-follows-another-sequence-after-a-tie`.

**How it showed.** A default's function drew a number, and a later column drew an equal ID. After a `setval`, `lastval()` followed the
function's sequence, and directly the column's. A table with one audit table was right, since an `AFTER` trigger is known to draw last.

**Cause.** Where the order is not known, a flush finds the last sequence by `lastval()`'s value. Of two with that value it took the later in its list.

**First fix.** The draw was marked as tied, and `lastval()` failed with 55000 after a `setval` of either sequence (`wrong-lastval-fails-after-a-tie-and-a-setval`).
A `DROP` or `REVOKE` was still tested against the guessed one.

**Fix.** No flush asks for `lastval()`. The plan proves one order for all rows: statement triggers, columns in the table's order, row triggers by name, and
each function's statements from the top. A form passes through if one statement, loop or inner function reaches two sequences, or a sequence comes up again behind another.
An audit table followed by an outbox merges, as does one insert into a table that is picked by name or has an audit trigger, and the role no longer needs the right to read their sequences.

**Not taken.** Sessions tell the sequence by the lock that `lastval()` takes in a new transaction, but a flush holds all those locks already.
Running a tied row alone would be the rule, not the exception, for sequences that began together.

**Found on the way.** `INSERT .. SELECT nextval(..)` draws before the defaults of earlier columns, and was taken to draw behind them. It passes through.

**Not the same cause.** `wrong-lastval-fails-beside-setval` is about statements that pass through, where a `setval` leaves the same sign as a draw.
