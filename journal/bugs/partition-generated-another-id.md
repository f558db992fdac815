# A partition generated another ID than was returned

Case: `wrong-returned-id-is-not-the-one-that-a-partition-generates`. Found by a model testing merged inserts.

**How it shows.** On PostgreSQL 15 a client got the drawn ID, and its row had the one that the partition generates.

**Cause.** The node knew of such partitions when it echoed a client's values, but not for IDs and times.

**Fix.** The server gives all returned values if a partition has a generated column.

**Cost.** Rows with `RETURNING` are not copied into such a table.

**Test.** The case.
