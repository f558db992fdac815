# `pg_backend_pid()` waited for a login to the server

Case: `hang-pg-backend-pid-waits-for-a-new-login-to-the-server`. Found by a model testing clients. [Another fix](backend-pid-named-anothers-work.md) caused it, and no release has it.

**How it showed.** While new logins hung, the answer came only after `connect-timeout`.

**Cause.** A client with a password keeps its backend only once a login has shown that the password still works, and its answer waits for that.

**Fix.** The wait ends after 2 s, like the node's other look-ups, and the backend is then kept. A refusal that comes later makes the client give it up.

**Cost.** The first such answer is still up to 2 s late in that fault, whatever its `statement_timeout`. The statement has run by then. A shorter wait would more often miss a slow refusal.

**Test.** The case.
