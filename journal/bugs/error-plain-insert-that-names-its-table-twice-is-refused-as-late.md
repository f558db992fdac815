# A plain insert that named its table twice got 40001

Case: error-plain-insert-that-names-its-table-twice-is-refused-as-late

**Found by** a model testing the fixes for late times.

**How it showed.** Under a key with a rounded time, held inserts with `RETURNING t.*`, a subquery, a trigger's handler or a rule that notifies were refused. 0.4.0 served them.

**Cause.** The new judge of late times caused it. Any mention of the table, any handler and any rule counted as a look for a duplicate.

**Fix.** No handler covers a client's own insert. Its `VALUES` can be skipped only by `ON CONFLICT` or by its table's code. A client's `INSERT .. SELECT` in a text that also reads the table still counts.

**Test.** [The case](../../test/known/fixed/error-plain-insert-that-names-its-table-twice-is-refused-as-late.py), and `internal/plain/testdata/late.sql`.
