# Many zones let one locked row stop all tables

Case: `hang-many-time-zones-let-one-locked-row-stop-all-tables`. Found by a model testing time zones and locks under merged writes.

**How it showed.** Clients in 30 zones wrote at a modest rate, and then waited for one locked row. Reads and writes of other tables waited as long. No release had this.

**Cause.** Since [zones divide flushes](../flushes-in-their-clients-zone.md), each of their rows had a flush to itself. For speed, such rows were made to pass through. Those may wait for a lock on all of the sessions' backends, and blocked rows only on half.

**Fix.** That rule is deleted.

**Cost.** With a zone for each of 100 clients, a node had about 3,500 rows a second without the rule, against 6,100 with merging off.

**Test.** `TestLoneRowsOfManyZonesDoNotPassThrough`.
