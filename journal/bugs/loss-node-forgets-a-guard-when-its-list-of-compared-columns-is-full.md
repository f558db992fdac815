# Node forgets a guard when its list of compared columns is full

Case: loss-node-forgets-a-guard-when-its-list-of-compared-columns-is-full

Found by a model trying suspected losses.

**How it showed.** A node has planned UPDATE .. WHERE at < now(), and uses it all the time. Guards on max-insert-forms other tables then empty its memory of compared columns. An unguarded SET at = now() that waits behind a lock now stores its flush's time, and a newer guarded write skips the row.

**Cause.** cache.noteCompared in internal/merge/compared.go clears the whole map when it is full, and a guard whose plan is kept does not enter itself again.

**Fix.** A full list forgets only tables that have no plan left. And a stamp that has waited for a lock keeps its time in any case. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-node-forgets-a-guard-when-its-list-of-compared-columns-is-full.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
