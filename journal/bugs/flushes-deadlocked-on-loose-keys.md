# Two nodes' flushes deadlocked on keys such as lower(email)

Case: `hang-flushes-deadlock-on-expression-key`. Found by a model testing release 0.1.0.

**How it showed.** In about 3 of 100 rounds, flushes of two nodes waited for each other until their lock timeouts.

**Cause.** Flushes lock keys in the order of their bytes, which is no common order if unlike bytes are equal keys. Such flushes ran one at a time, but only on each node.

**Fix.** For 10 s after a form has met one key twice, or a lock on a key of that kind, its flushes first take an advisory lock for the table. One that cannot have
that in 200 ms goes on without turns for 2 s, so a paused node holds up little. `DO NOTHING` is covered too.

**Cost.** Such flushes run one at a time on all nodes together. The first circle is not prevented, and lasts for one lock timeout.

**Test.** `TestFlushesWithLooseKeysTakeTurns` in test/merging.
