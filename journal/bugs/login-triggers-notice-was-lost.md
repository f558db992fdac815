# A login trigger's notice was lost

Case: `wrong-login-triggers-notice-is-lost`. Found by a model that checked the manual's stated limits.

**How it showed.** A banner or warning that a login trigger raises never reached the client.

**Cause.** A backend's login dropped all notices behind its key.

**Fix.** It keeps up to 1 MB of them, and the client for which that backend logged in gets them with its own login.

**Still open.** `wrong-login-trigger-fires-for-shared-backends`. Only a superuser's `event_triggers=off` keeps a login from firing one, and that would turn off the triggers on DDL too.
That the trigger sees the node's address is so behind any proxy: the server takes it from the socket.
Tried on the server: an ordinary role gets 42501 for that option and for `session_replication_role`, and a read-only login fails with the trigger. For a superuser, `DISCARD ALL` turns all event triggers off again.
So only a node that never opens a backend but at a client's login would be exact, and that is no pool.
