# A listener needs two of its role's connections

**Found by:** a model testing drivers (`hang-listener-at-its-roles-connection-limit-can-run-nothing`).

**How it showed:** A role has `CONNECTION LIMIT 1`. After `LISTEN`, each of its client's statements gets 53300.

**Cause:** The shared listening backend logs in as that role, and statements need another.

**Open.** No fix has been built. Listening as the proxy's own role would undo an earlier fix: whoever may end a role's sessions must be able to end its listening.
Left to try: such a client listens on a backend that it pins. That is a second way of listening, and a pin that takes a role's only connection.
