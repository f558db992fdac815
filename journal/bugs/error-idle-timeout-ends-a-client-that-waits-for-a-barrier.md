# An idle timeout ended a client that waited for a barrier

Case: `error-idle-timeout-ends-a-client-that-waits-for-a-barrier`. Found by a model checking a record of clients under faults.

**How it showed.** With the standby away, a pinned client waited for its reply. `idle_session_timeout` ended its backend, and another client took its lock.

**Cause.** To the server, that backend was idle.

**Fix.** A Flush stops the server's idle timers ahead of the wait, and a Sync starts them again. That is left out for a client outside a block that has no `idle_session_timeout`, and has set nothing.

**Cost.** A round trip behind the barrier for the other clients.
