# A backend that was kept only for its ID counted as state

**Found by:** a model testing drivers and sessions (`wrong-switchover-ends-idle-clients-that-once-asked-for-their-pid`, `wrong-restart-in-a-pause-ends-a-chained-client-that-once-asked-for-its-pid`, `wrong-idle-session-timeout-begins-again-when-a-pids-backend-is-given-up`).

**How it showed:** A client that had once asked for `pg_backend_pid()` was ended by a switchover, or behind `COMMIT AND CHAIN` by a restart in a pause. Its `idle_session_timeout` began again when the backend was given up.

**Cause:** [Our fix](backend-pid-named-anothers-work.md) caused all three. It took a stop for `pg_terminate_backend` if any server had been up for longer, as a promoted standby has. The other two places knew only pins that hold state.

**Fix:** The server must be of the same generation. A chained block asks whether there is state, not whether there is a pin. The node keeps the idle time of such a client too.

**Test:** The cases.
