# A value that the server had not confirmed was kept

Case: `wrong-currval-is-old-after-a-draw-that-the-probe-misses`. Found by a model testing prepared statements and sequences, which also
saw an old value after a temporary table's trigger.

**How it showed.** `currval()` gave the previous ID after `setval` in a function, after the trigger of an `UPDATE` on a temporary table, or after an
insert into a table that was made `LIKE` another and dropped at the commit. `lastval()` gave an older sequence's value where its own had been dropped.

**Cause.** The probe stopped if there was no `lastval()`, and kept a value that it failed to read. Tables that the hint cannot see were taken not to draw.

**Fix.** The probe always reads on, and a value that it cannot read is forgotten. Any transaction of a client with temporary objects, and any that makes
an object and runs a query, may have drawn from any sequence. If it may also have dropped one and has no `lastval()`, the session's is forgotten.

**Cost.** Those transactions try up to 64 sequences and the client's own. `lastval()` fails with 55000 after one that has DDL and an insert, or a function that makes a table,
and draws nothing. Forgetting it after any DDL beside a query was tried, and broke the restore of a dump.

**Test.** `TestScripts`, sequences.txt: "draws that no statement names".

`leak-currval-gives-another-clients-id`, `wrong-currval-is-old-after-a-draw-that-the-analysis-misses` and `wrong-sequence-probe-fills-the-lock-table`
were already right with the [scrub](../scrub.md), which discards a backend's values after each lease and bounds the probe.
