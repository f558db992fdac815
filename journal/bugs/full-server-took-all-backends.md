# A full server cost a node all of its backends

Case: `hang-full-server-takes-all-backends`. Found by a model in an earlier test of 0.1.0.

**How it showed.** While direct clients filled `max_connections` and kept trying, logins made the node give up its backends until all inserts stopped.

**Cause.** Each trial login closed an idle backend to make room, and a direct client took the place.

**Fix.** Once a place has been lost so, the node [closes no more](../shared-budget.md#a-full-server) until a plain dial succeeds. A trial login never
costs a login its last backend there.

**Cost.** New logins get 53300 meanwhile, as direct ones do.

**Test.** `TestFullServerCostsNoWorkingBackends` in test/access.
