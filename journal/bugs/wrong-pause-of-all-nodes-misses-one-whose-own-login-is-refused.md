# The order missed a node whose own login was refused

Case: `wrong-pause-of-all-nodes-misses-one-whose-own-login-is-refused`. Found by a model checking a record of clients under faults.

**How it showed.** It succeeded, and that node went on committing.

**Cause.** A node heard the order, and was seen, only on its own backend.

**Fix.** Without one it reads the order on a backend of a client's login, which bears a name that the order waits for. See [orders that reach every node](../orders.md).

**Test.** The case, and `TestOrdersReachANodeAfterDrawnEvents`.
