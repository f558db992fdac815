# A drain waited for an idle client's kept backend

Case: `hang-drain-waits-for-an-idle-client-that-read-its-backend-pid`. Found by a model testing the last fixes. [One of those](terminated-client-went-on.md) had the wait, and no release has it.

**How it showed.** With a silent primary, a node waited out `drain-timeout` for an idle client that had once called `pg_backend_pid()`, and ended with status 1.

**Cause.** In an outage that client gives its backend up, by a round trip that had no deadline.

**Fix.** The round trip ends after 5 s, and the backend is then closed.

**Cost.** That client's next request, or a drain, can still wait so long.

**Test.** The case.
