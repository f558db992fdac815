# A connected client got a newer default that needs a right

**Partly open.** Case: `wrong-connected-client-gets-a-newer-privileged-default`. Found by a model that compared the manual with the promises.

**How it showed.** After `ALTER ROLE .. SET session_replication_role = replica`, connected clients had that on each new backend, so their triggers and foreign keys were skipped.

**Cause.** A new backend was given only those of a client's [old defaults](../login-defaults.md) that any role may set.

**Fix.** It is given all that its role may set. `session_replication_role` and `lo_compat_privileges` are given in any case, since they decide what is stored. If the server refuses that, the client gets 42501.
At first it did so even if the value had stayed the same, which a tester found (`wrong-replication-role-set-to-its-own-value-fails-connected-clients`). A removed default is taken to leave PostgreSQL's own value.

**Cost.** Such a change ends the older clients of a role without the right, once they need a new backend.

**Open.** That role's clients still get other such defaults, as for logging and `temp_file_limit`: `wrong-connected-client-gets-a-default-that-it-may-not-set`.
No login of the role can have the old value any more: tried on the server, a startup option, `SET` and `RESET` get 42501, and `RESET ALL` and `DISCARD ALL` leave the new one. The only other answer is to end all its clients whenever an operator turns logging on, which is worse.

**Test.** The case.
