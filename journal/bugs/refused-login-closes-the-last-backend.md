# A refused login closes its role's last backend

Case: `wrong-refused-login-costs-connected-clients-their-backends`. Found by a model testing logins, rights and limits.

**How it showed.** `CONNECTION LIMIT 0` was set to keep new logins out. One refused login closed the role's backends, and its connected clients got 53300.

**Cause.** At a connection limit, a trial login closes one of the role's idle backends to make room, although none can be opened again.

**Partly fixed.** The node stops after the first, and the one that is left can serve any use. That is why the case passes: its client has two.

**Open.** A client whose role has one backend still loses it, on 15 and 18. `planLimited` lacks the rule of `mayLose`, which spares a login's last. No test covers it.
