# A limited role's statements were refused at once

**Found by:** a model testing clients (`wrong-pg-backend-pid-gets-a-limited-roles-other-clients-refused-at-once`).

**How it showed:** A role had `CONNECTION LIMIT 3` and a listener. While some clients asked for `pg_backend_pid()`, others' reads got 53300 with no wait.

**Cause:** After a refused login, a request waited only if an unpinned backend would come back. But a pin may last for a moment, and the backends that had filled the limit may have closed since.

**Fix:** A connected client's request waits, and the node dials again, while the node has any backend under that limit. Waiting only beside a pin was tried first, and left the second cause.

**Cost:** Where lasting pins fill the limit, the refusal comes after `backend-wait`, as under the node's own limits. Logins are still refused at once.

**Test:** The case.
