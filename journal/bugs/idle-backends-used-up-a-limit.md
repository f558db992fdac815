# Idle backends used up a connection limit

Case: `wrong-idle-backends-use-up-connection-limit`. Found by a model testing the operator's tools.

**How it showed.** A role with a limit of four and two clients was refused in its second database, since the node kept four idle backends in the first.

**Cause.** Room was made only among the backends of the same role and database. A role's limit spans its databases, and a database's its roles.

**Fix.** Any idle backend that counts against the limit may make way: the login's own, then a spare one, and last another login's only one.

**Cost.** Logins that share a tight limit take turns, each of which costs a login.

**Test.** `TestIdleBackendsMakeWayUnderAConnectionLimit` in test/access.
