# The server compiled the node's query at each login

Case: `hang-role-with-nested-loops-off-waits-seconds-for-each-new-backend`. Found by a model testing clients and connectors.

**How it showed.** With JIT and `enable_nestloop = off` as a role's default, each new backend took a second of the server's CPU, and a client could get 53300.

**Cause.** The query that inspects a new backend ran under the role's defaults. It needs a nested loop, so its cost was far above the limits for compiling.

**Fix.** The prefix of all such queries turns `jit` off.

**Test.** The case, which now fails for any compiled query.
