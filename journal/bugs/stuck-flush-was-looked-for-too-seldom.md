# A stuck flush was looked for too seldom

Found by CI: `TestStuckFlushReleasesItsLocks` once took 21.2 s on PostgreSQL 15, where the manual says 5 to 12.

**Cause.** A node [looked for stuck flushes](paused-node-kept-keys-locked.md) only when a waiting row's turn ended, and turns double up to 16 s. On an idle machine one
ends at 6.4 s. If the turns had begun again, or one ended just short of 5 s, the next search came much later: we saw 13.8 s without any load.
The search also misread its own count, so the log never told of it.

**Fix.** From the fifth second of a wait, the node looks once a second on another backend. The same cases now take 5.0 to 5.1 s. A short turn may also work for 2 s, as a long one may,
since a row that met the flush's 800 ms limit went on waiting in its session, where nothing looks.

**Cost.** Before PostgreSQL 17, a flush backend and a query a second for each login that has such a row.

**Test.** `TestStuckFlushIsLookedForAllThroughAWait` in internal/merge, under a fake clock.
