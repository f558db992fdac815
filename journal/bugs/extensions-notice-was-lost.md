# A merged row lost a notice from an extension

Found by a model that read the manual's limits.

**How it showed.** 20 clients inserted `POINT(200 100)` as a `geography`. Directly each was told that its coordinates had been coerced. Merged, none was.

**Cause.** A notice has no owner in a statement of several rows, and the functions that may send one were [known by name](merged-row-lost-a-notice.md).

**Fix.** A flush that may run an extension's C code, in a function or a type's input, reads its rows' replies before it commits. A notice rolls it back, and
the row is found and runs alone, like a bad one. `citext` reads its values with the server's own code, and does not count.

**Cost.** A round trip for each such flush, during which it holds its keys. On a busy machine, two pairs of runs with 100 clients gave 0.72 and 0.77 of the old rate.

**Test.** `TestExtensionsNoticesReachTheirOwnClients` in test/merging. A run of 14,632 such rows, with links cut and backends ended three times a second, lost and doubled none.

At first a server's timeout in that round trip looked like a lost backend, so that after a long stall the row got 53000. `TestRowWaitsForAServerThatStallsBeforeItsNotices` in test/faults shows it.

**Tried.** On paper, a statement for each row. A notice from a parameter's input would then have the context of the flush's parameter, and not of the client's literal.
