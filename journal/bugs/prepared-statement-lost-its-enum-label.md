# A prepared statement fails after its enum label is renamed (open)

Case: `wrong-prepared-statement-fails-after-enum-label-rename`. Found by a model testing prepared statements.

**How it shows.** After `ALTER TYPE .. RENAME VALUE`, a statement that has the old label gets 22P02. Directly it goes on working.

**Cause.** The server turns the label into an OID at the Parse, and the rename drops no plan. The proxy parses the text again in each lease.

**Tried.** A build that pins a backend for every prepared statement with a string in it, as [for a prepared time](prepared-literals-are-read-again.md).
With 24 backends it served 3 of 20 clients, on 15 and 18. Those no longer merge, and nearly every application has such a statement. It was dropped.

**Weighed.** Writing the new label into the text. The server does not say which literals were labels, and the old label is gone from the catalog, so
each Parse would have to read `pg_enum`.

A direct connection fails in the same way once it parses again. All 20 did after a `GRANT` on the table, an `ANALYZE` that found a new row, or the creation of an unrelated schema.
