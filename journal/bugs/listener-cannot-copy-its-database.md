# A listener cannot copy its own database

**Open.** Case: `tool-listener-cannot-copy-its-own-database`. Found by a model testing the operator's tools.

**How it shows.** A database's only client listens, and names it as the template of `CREATE DATABASE`. It gets 55006 after 5 s. Directly the server does not count the session that asks.

**Cause.** The node [closes its idle backends](create-database-failed-in-its-template.md) ahead of that command, but the one that listens for the client stays.

**Tried.** No fix was tried, for lack of time.

**Left to try.** Run the command on the backend that listens, if it serves no other client. Closing that one could lose notifications.

**Way round.** Run the command from another database, once the listener has left.
