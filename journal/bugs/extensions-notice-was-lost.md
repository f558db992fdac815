# A merged row loses a notice from an extension

Case: `wrong-merged-row-loses-an-extensions-notice`. Found by a model that read the manual's limits.

**How it shows.** 20 clients insert `POINT(200 100)` as a `geography`. Directly each is told that its coordinates have been coerced. Those whose rows merge are not.

**Cause.** A notice has no owner in a statement of several rows, and the functions that may send one are [known by name](merged-row-lost-a-notice.md).

**Tried, and undone.** In `239eae5`, a flush that might run an extension's C code, in a function or a type's input, read its rows' replies before it committed.
A notice rolled it back, and the row was found and ran alone. That relayed the notices, at 0.72 and 0.77 of the old rate in two pairs of runs with 100 clients.

But the flush held its keys while it waited for its node, also for types that send no notice. A model testing merging paused a loaded node 60 times, with an `hstore` or `ltree`
column. 32 pauses caught a flush that held keys, against none before. On PostgreSQL 15, direct clients then waited for those keys until the node resumed.
A lost notice is the milder bug. `TestFlushWithAnExtensionsTypeCommitsWithoutItsNode` in test/faults fails with that round trip. The test of the notices went with it, and the case takes its place.

**Tried on paper.** A statement for each row. A notice from a parameter's input would then have the context of the flush's parameter, and not of the client's literal.

**Fix.** Code in C merges only if its extension is on a list of those whose source sends no notice while a row is stored (`plan/notices.go`). That was checked by searching
PostgreSQL 15's and 19's contrib, and pgvector, for `NOTICE`, `WARNING` and `INFO`. pgcrypto's `crypt` and `pgp_` functions do send some, and pass through. So does all of PostGIS.

A first draft would have stopped every table of a database that has PostGIS, since each cast from `text` and each namesake of `=` is vetted. Those count only if the insert has their types.

**Cost.** PostGIS tables merge only with `quiet-extensions`, which accepts the loss of notices and so is empty by default.

**Not built.** Reading the values once more in a round trip ahead of the rows, which holds no keys. It would catch a type's input but not a check such as `ST_IsValid`, and would parse each value twice.

**Test.** `TestExtensionsNoticesReachTheirClients` in test/merging.
