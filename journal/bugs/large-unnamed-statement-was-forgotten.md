# A large unnamed statement was forgotten

Case: `wrong-large-unnamed-statement-is-forgotten`. Found by a model that checked the manual's stated limits.

**How it showed.** An unnamed statement of over 256 KiB got 26000 at its second use.

**Cause.** It was dropped once it had run, so that an idle client would hold little.

**Fix.** It goes on a shelf that keeps the latest 32 MiB of all clients. One that is used again stays with its client, as a named one does.

**Why not keep all.** Most drivers send each bulk insert as an unnamed statement, and never bind it again. 4,000 idle clients would hold 4 GB after one insert of 1 MB each.

**Cost.** Up to 32 MiB for each upstream.

**Others pushed it out** (`wrong-large-unnamed-statement-is-pushed-out-by-others`). What leaves the shelf now goes to one file without a name, since a file for each would cost a descriptor for each client.
The text may be a client's rows, so it is encrypted with a key that stays in memory. It is read only if it is used again.

The client that pushes a text out waits for that write, for 2 s at most, so memory stays bounded. Where the disk is stalled, short of room or not writable, the text is forgotten as before.

**Tests.** Both cases, and `TestUnnamedStatementOutlastsOthers`.
