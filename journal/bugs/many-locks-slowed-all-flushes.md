# Many locks on the server slowed all flushes

Case: `hang-many-locks-on-the-server-slow-all-merged-inserts`. Found by a model testing the fixes of merging.

**How it showed.** With 300,000 locks in another database, 12,000 rows a second fell to 100.

**Cause.** A fix of ours has flushes look at `pg_locks` every 200 ms. A look that takes so long is outdated when it ends.

**Fix.** The next look waits 50 µs for each lock that the last has counted. The rate then stayed as it was.

**Cost.** With over 8,000 locks there are times at which no flush foresees a deadlock check.

**Test.** `TestManyLocksAreSeldomLookedAt`. The case checks speed, and is not kept.
