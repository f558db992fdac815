# A login's own setting hid that a host was read-only

Found by a model reading the code, and shown by the tests below.

**How it showed.** With `default_transaction_read_only=off` in `upstream`, a node stayed with an old primary that had been made read-only. And a client with that
startup option, whose dial missed the primary, led the node to a read-only copy.

**Cause.** The server shows only the value in effect. The node allowed for a default of its own role, but not for a startup parameter, nor for a client's login.

**Fix.** A login that has a value of its own is blind. If it is the node's, the node [looks for a promoted host](node-stayed-with-a-replaced-primary.md). A client's
may not be the first to meet a server, if there are several hosts.

**Cost.** Such a client waits for the health check after a restart.

**Test.** `TestSwitchoverIsFollowedThoughTheUpstreamURLTurnsReadOnlyOff` and `TestClientThatTurnsReadOnlyOffLeadsNoNodeToAReadOnlyHost` in test/access.
