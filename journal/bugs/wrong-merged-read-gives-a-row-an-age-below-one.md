# A merged read gave a row an age below one

Case: `wrong-merged-read-gives-a-row-an-age-below-one`. Found by a model reading the code against PostgreSQL's source.

**How it showed.** `age(xmin)` was zero or less for a row that was being written.

**Cause.** `age` was listed by name as showing nothing of its transaction. But `age(xid)` reads the next ID once in each.

**Fix.** Only `age` of two arguments rides, as in a flush (`merge/catalog/effect.go`).

**Test.** The case, which now checks that such a read does not merge.
