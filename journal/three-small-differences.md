# Three differences that became stated limits

A model that compared a node with a direct connection on 18 saw these. Each also shows on a build from before units merged. Each has a script in `test/known/fixed`.

| Script | Difference | Why it stays |
|---|---|---|
| `limit-prepared-statement-may-get-either-plan` | A replayed row gets a custom plan, where its client's statement would by then have a generic one. A bad parameter fails at the Bind in place of the Execute. If no row needs the value, as in an `UPDATE` that finds none, it fails where the generic plan succeeds | A direct client gets that same error in its first five uses, and later whenever the planner's costs favour it. With `plan_cache_mode` set, the script's replies are all equal. Since units merge, an insert of several rows shows it too |
| `limit-function-reads-its-literals-anew` | After `SET timezone`, a function's literal time is read in the new zone. A direct session keeps the old value | Any other session's `CREATE SCHEMA` has the same effect directly. Keeping the value would need a pin |
| `limit-error-of-the-node-names-no-source-line` | The node's 0A000 for a changed result has no `L` field | The protocol makes that field optional, and its value changes with the server's release, so the node would have to invent one. The file and the routine, which drivers test, are there |
