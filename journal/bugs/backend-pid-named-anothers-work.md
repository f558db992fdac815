# `pg_backend_pid()` came to name another client's work

Case: `wrong-cancel-by-backend-pid-hits-another-client`. Found by a model checking the manual's limits against the promises.

**How it showed.** A watchdog cancelled by an ID that its client had read once. Another client's insert got 57014.

**Cause.** The call gave the ID of a shared backend.

**Fix.** The node answers a lone call with the login's ID, by which a cancel finds the right client. After any other plain item of a select list, the backend serves nobody else.

**Tried.** Closing after every mention would cost a backend for each `WHERE pid <> pg_backend_pid()` of a monitor. Pins would run out.

**Cost.** A new backend for each transaction with a call of the second kind: a model testing passing through measured 68 a second in place of 7,600, with 32 clients. The lone call's ID means nothing to `pg_locks`, a direct connection or another node: `wrong-lone-pg-backend-pid-names-no-process`. That is new only on a quiet node, where a client happened to stay on one backend. The fix stays, since the old bug harmed other clients. An ID from inside an expression, a function, `RETURNING` or `pg_stat_activity` is still not followed: `wrong-cancel-by-a-computed-backend-pid-hits-another-client`.

**Not built.** The ID of a closed backend cancels nothing: `wrong-aliased-pg-backend-pid-names-a-closed-backend`. The pool could keep that backend idle for its client alone. That holds only while there is room and no queue, and each rule that counts a login's backends would have to know of it.

**Tests.** The case, and `TestCancelByALearnedProcessIDHitsNoOtherClient`.
