# A tie of two sequences was settled by a guess

Case: `wrong-lastval-follows-another-sequence-after-a-tie`.

**How it showed.** A default's function drew a number, and a later column drew an equal ID. After a `setval`, `lastval()` followed the
function's sequence, and directly the column's. A table with one audit table was right, since an `AFTER` trigger is known to draw last.

**Cause.** Where the order is not known, a flush finds the last sequence by `lastval()`'s value. Of two with that value it took the later in its list.

**Fix.** The draw is marked as tied. `lastval()` is answered while none of the tied sequences has been set, and fails with 55000 afterwards.
That also holds where the guess was right, as it was for a trigger that writes two tables.

**Not taken.** Sessions tell the sequence by the lock that `lastval()` takes in a new transaction, but a flush holds all those locks already.
Passing such tables through would cost them the whole gain, for a rare use of `setval`.

**Left.** The error itself: `wrong-lastval-fails-after-a-tie-and-a-setval`. And the test for a dropped sequence or a revoked right is still made of the guessed one.
