# A user's own `pg_terminate_backend` is replaced by a kill

**Open.** Case: `wrong-users-own-terminate-function-is-replaced-by-a-kill`. Found by a model testing signals.

**How it shows.** A schema ahead of `pg_catalog` on the path has a function of that name. Called with the ID from another client's login, it does not run, and that client is ended. With the ID from `pg_backend_pid()` it ran, as directly.

**Cause.** The node knows a lone call by its name, and replaces it if its argument is an ID of the node's. The stand-in checks the caller's right to signal, but not which function the name leads to.

**Tried.** No fix was tried, for lack of time.

**Left to try.** Ask the server first whether the name leads to its own function, and otherwise pass the call through.

**Way round.** Name the schema in the call.
