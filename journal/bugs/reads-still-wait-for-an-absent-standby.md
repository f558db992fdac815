# Some reads still wait for an absent standby

**Partly open.** Cases: `hang-dynamic-read-waits-for-an-absent-standby`, `hang-reads-of-a-hardened-role-wait-for-an-absent-standby`. Found by models that checked [the barrier](../durable-commits.md).

**How it shows.** While the standby is away, a Query of several reads gets no answer if the node cannot prove them, or their level is low.

**Cause.** Only the locks ahead of the commit tell such a read from a skipped insert, and a Query has no place to look at them.

**Fix.** During that fault, a Query that is one `BEGIN`, statements that name no table to change, and a bare `COMMIT` goes in two parts. That mends three of the two cases' seven plays.

**Cost.** A round trip, and `current_query()` lacks the `COMMIT`.

**Open.**

| Still waits | Why |
|---|---|
| Several statements with no `BEGIN`, or with more behind their `COMMIT` | The node would have to add a `BEGIN`. [In the text](../second-attempts.md) that changed syntax errors. Ahead of it, `SAVEPOINT` would succeed and an error leave a failed block. A cut in the middle would commit before the rest is parsed |
| A read before the node has noticed | Each such read would always need the look, and its later `statement_timestamp()` |
| An unproved `UPDATE` that finds no row | It has the lock of a write, and its statement's trigger may have skipped a row. To answer could lose that |

**Test.** `TestQueryWhoseCommitIsCutOffEndsAsDirectly`, which also shows that a skip still waits.
