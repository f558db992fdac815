# Keeping other roles' objects out of the node's SQL

**The problem.** The node's SQL qualified its functions, but had bare operators and types on well over a hundred lines. It ran under paths that other roles can
fill, as a superuser or as another client. Having `pg_catalog` first is no help: an exact match in a later schema beats a built-in operator that needs a cast.

**The choice** depends on where the SQL runs.

| Where | How |
|---|---|
| The node's own backends, `check` and `advise` | A fixed path, role and settings. Bare names are safe |
| Studies | The same path for the transaction. `asClient` puts the client's back for one expression, as that runs |
| Inside a flush or a client's session | Every operator and type is qualified. No `IN`, `LIKE`, `NULLIF`, `IS DISTINCT FROM`, `USING` or `CASE x WHEN` |
| A table's own expressions, where a flush spells them | Printed under the fixed path, and qualified by `sqltext.Qualify` |

**Other options.**

- *Qualify the studies too.* `OPERATOR()` has one precedence for all, so each line would need brackets, and each later edit could undo it.
- *Parse a study under the fixed path, and run all of it under the client's.* This was built first, and made the reported case right. But the server then prints
  defaults and checks for the client's path of that moment, and a flush parses them later.
- *Change the path inside a flush.* The clients' own expressions and triggers need theirs, and the server plans a statement again at each change.
- *Watch for namesakes in the flush's check.* That runs last, when the namesake has run already.

None was timed.

**The test.** A namesake that records its calls misses any operator that meets no row. So each of those in `namesakes.sql` is inlined, and holds an immutable call
that raises an error as it is planned. The server's log then names the statement. Its first run found two places that a reading of every SQL string had missed: an `=` that was
joined in by Go, and a `CASE x WHEN` that was written in two pieces. A study that fails only passes its rows through, so the test also demands that each shape merges.
