# Temporary tables drained a node while the server was full

Case: `hang-temporary-tables-drain-a-node-while-the-server-is-full`. Found by a model checking a record of clients under faults.

**How it showed.** The node lost all its backends within seconds, and its clients hung.

**Cause.** A backend with a temporary schema was closed when a client without one got it, and others took its place on the server.

**Fix.** While the server is full, that client makes do with it, as it does once its password has expired. It then sees an empty temporary schema, and gets 53300 if a later statement of that transaction makes its first temporary object.
A backend that an owner or a new definition has spoiled must still be closed.

**Test.** The case, which is timed, and `TestFullServerCostsANodeNoBackendForATemporarySchema`.
