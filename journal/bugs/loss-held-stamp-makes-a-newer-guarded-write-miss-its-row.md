# Held stamp makes a newer guarded write miss its row

Case: loss-held-stamp-makes-a-newer-guarded-write-miss-its-row

Found by a model trying suspected losses.

**How it showed.** Clients send UPDATE .. SET at = now() with no guard, while a migration holds the table. 1.5 s later a client of another node begins a transaction that updates WHERE at < now(). Directly the older writes have the time at which they came, so the newer one finds every row. Through a node those that were held store their flush's time, the newer write skips their rows, and the older state stays. Nobody gets an error. The guard need not be new: one that runs only through another node, or directly, is never planned by this one.

**Cause.** cache.noteCompared in internal/merge/compared.go learns compared columns only from the plans that this node has made.

**Fix.** An update that has waited for a lock keeps the time at which that began, whether or not a guard is known. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-held-stamp-makes-a-newer-guarded-write-miss-its-row.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
