# One ended backend reset all earlier clients of its role

Cases: `wrong-one-ended-backend-resets-all-clients-of-the-role` and `wrong-idle-timeout-and-new-password-reset-busy-client`. Found by a model
that tested [the fix which caused it](new-password-revived-an-intruder.md).

**How it showed.** After a password had been set, even to the same one, terminating one stuck query reset every earlier client of the role.
So did a backend's `idle_session_timeout`.

**Cause.** Any lost backend was taken for the throwing out of an intruder.

**Fix.** The node reads an idle backend's last message: a timeout or a cut link is no termination. A termination spares the clients if a backend
survives that a statement over `pg_stat_activity` would have listed too. That is one which is older than the terminated one, or than a minute,
or which the client's own secret has opened. A second later the node asks the server whether it has really survived, since a client that reads
nothing could hide its backend's end.

**Cost.** One query after a termination, if some client has an older secret or only the proxy checks passwords. That second
[let an intruder write](intruder-wrote-after-the-purge.md).

**Test.** `TestOneTerminatedBackendEndsNoOtherClient`, `TestBackendsThatTimeOutEndNoClient` and `TestBackendWhoseEndGoesUnseenHidesNoPurge` in test/access.

**Not covered.** Terminating a login's only backend is the same event as terminating all of them: see [what is still open](no-backend-for-an-old-password.md).
