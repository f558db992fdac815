# A prepared literal kept its zone after its plan had ended

Case: `wrong-prepared-literal-keeps-its-zone-past-analyze`. Found by a model that compared a node with a direct connection.

**How it showed.** A client prepared a statement with a literal time and changed its zone. After `ANALYZE` of the table, the server reads the literal in the new zone. A node kept the old one, and stored another time.
So it did after `VACUUM`, `GRANT`, `CREATE INDEX`, `TRUNCATE`, a new schema, `DISCARD PLANS` and a change of the search path.

**Cause.** A node gave a copy the settings of its Parse until a definition in its proof changed. None of these changes one.

**Fix.** A statement that is used under other settings than its Parse, and has a string that looks like a date or time, costs one look at the catalog (`outdated.go`).
That shows whether its relations were maintained since its last use, whether they, their indexes, a schema or an operator have changed since the settings did, and whether a schema has come to its path or left it.
In doubt it is read anew, which [the server may do at any use](prepared-statements-differ-in-small-ways.md).

A first version always looked on a second backend. On a node with few backends its script took up to 27 s. Now a request's first statement looks on its own idle backend if no other is free.

A model testing the fix found that it missed a schema which the open transaction had taken off the path, and then kept a newer reading than before (`wrong-prepared-literal-misses-a-path-set-in-its-transaction`).
Such a transaction's path is now taken to have only the schemas that it has named. That at first left out the default ones after a reset, and so read a literal anew for nothing.
An older script and another model both showed it (`wrong-reset-of-an-unchanged-path-reads-a-literal-anew`).

So did a path that was rolled back (`wrong-rolled-back-path-reads-a-literal-anew`). Behind the end of a savepoint or transaction in the same lease, paths are no longer compared.

**Cost.** That look for each such use, and one ahead of a change of those settings while the client has such a statement. A merged use reads the clock.

**Left.** A later statement of a transaction looks only if a backend is free at once, and otherwise at its next use. A `GRANT` or the like between the last use and the change of settings is missed,
as is a dropped index or schema. A path that is only reordered, or is set in a lease that has such an end, was [mended later](../second-parse.md#the-search-path).

**Test.** `TestLiteralIsReadAnewOnceItsPlanHasEnded`.
