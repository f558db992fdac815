# A large unnamed statement was forgotten

Case: `wrong-large-unnamed-statement-is-forgotten`. Found by a model that checked the manual's stated limits.

**How it showed.** An unnamed statement of over 256 KiB got 26000 at its second use.

**Cause.** It was dropped once it had run, so that an idle client would hold little.

**Fix.** It goes on a shelf that keeps the latest 32 MiB of all clients. One that is used again stays with its client, as a named one does.

**Why not keep all.** Most drivers send each bulk insert as an unnamed statement, and never bind it again. 4,000 idle clients would hold 4 GB after one insert of 1 MB each.

**Cost.** Up to 32 MiB for each upstream.

**Still open.** `wrong-large-unnamed-statement-is-pushed-out-by-others`.
