# What was learnt of dropped databases stayed in memory

**Found by:** a model testing memory (`hang-memory-grows-with-each-dropped-database`), and again by one that asked why that case had come to pass: less is read of each database now.

**How it showed:** 60 databases that were made, used and dropped took a node from 42 to 131 MB.

**Cause:** the sessions' catalog of each database name was never removed.

**Fix:** once eight have no client, they are forgotten when the next database is met.

**Test:** `TestDatabasesWithoutClientsAreForgotten`.
