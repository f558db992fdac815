# An intruder outlasted a purge on a full node

Case: `leak-intruder-outlasts-a-purge-on-a-full-node`. Found by a model testing logins.

**How it showed.** The purge fell into the login of the role's only backend, and so found nothing.

**Cause.** The secret counted as good at the end of that login, though the server had read it at the start.

**Fix.** A time without backends puts the clients in doubt. Before the new backend serves, a look-up or a second login that began after it must confirm them. See [remembered-logins](../remembered-logins.md).

**Cost.** Three small queries whenever a role with clients gets its first backend again, or up to two further logins if the node cannot look passwords up.

**Test.** The case.
