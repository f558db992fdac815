# `pg_backend_pid()` came to name another client's work

Case: `wrong-cancel-by-backend-pid-hits-another-client`. Found by a model checking the manual's limits against the promises.

**How it showed.** A watchdog cancelled by an ID that its client had read once. Another client's insert got 57014.

**Cause.** The call gave the ID of a shared backend.

**Fix.** The node answers a lone call with the login's ID, by which a cancel finds the right client. After any other plain item of a select list, the backend serves nobody else.

**Tried.** Closing after every mention would cost a backend for each `WHERE pid <> pg_backend_pid()` of a monitor. Pins would run out.

**Cost.** A new backend for each transaction with a call of the second kind: a model testing passing through measured 68 a second in place of 7,600, with 32 clients. The lone call's ID means nothing to `pg_locks`, a direct connection or another node: `wrong-lone-pg-backend-pid-names-no-process`. That is new only on a quiet node, where a client happened to stay on one backend. The fix stays, since the old bug harmed other clients.

**Second fix.** The first broke plain use: `wrong-lone-pg-backend-pid-names-no-process` and `wrong-aliased-pg-backend-pid-names-a-closed-backend`, found by models testing passing through.
Now a client that has learnt the ID keeps its backend under a spare pin. It looks ten times a second whether the pool is full or paused, or anybody has waited for a second, and then closes the backend.
So pins cannot run out.

It costs such a client its merging. That concerns at most a quarter of the pins.

A model testing that found two faults. A restart ended those clients (`wrong-restart-ends-idle-clients-that-once-asked-for-their-pid`), so now they outlive the backend.
And once it was given up, its ID cancelled nothing (`wrong-cancel-by-a-lone-backend-pid-does-nothing-after-one-busy-moment`). The node now takes it for the login's, unless the server has a process of that ID again.

It then found four more:

| Case | Mend |
|---|---|
| `hang-call-that-only-passes-its-pid-costs-a-backend-each-time` | We had counted every call that is not only compared or stored, so 90 calls of a logging function cost 85 logins. Undone |
| `wrong-asking-for-a-pid-ends-the-other-clients-of-a-rotated-password` | A backend is kept only after a login has shown that its password still works |
| `wrong-first-backend-pid-names-nobody-once-its-client-asks-again` | A session keeps its first 15 IDs and its last |
| `wrong-terminate-by-a-backend-pid-succeeds-and-its-client-lives-on` | After 57P01 the client ends if the server has gone on |

**Third fix.** An ID from an expression, `RETURNING`, a view or a function was not followed: `wrong-cancel-by-a-computed-backend-pid-hits-another-client`.
The proof now marks a transaction that may call the function, and the node looks for the number in that one's rows, notices and errors, as text or in binary. A row of over 32 KiB is not searched, and counts as having it unless the transaction writes.
So an audit trigger that only stores the ID costs nothing, and `RETURNING *` of a column with the ID costs what a plain call does.
At first a query of `pg_stat_activity` that named its own backend did too, so a monitor lost one with each poll (`TestClientsThatDifferInTheirNamesShareBackends`). Those are left out.

**Still open.** A node cannot keep a process for each of more clients than it has backends, so on a busy one the first fix is all there is: `wrong-backend-pid-names-no-process-on-a-busy-node`.
An ID that is only stored, or is read from `pg_stat_activity`, is not followed: `wrong-cancel-by-a-stored-backend-pid-hits-another-client`. Closing the backend behind each such call was built and undone (the table above),
and would still miss the view: its reader may be a direct connection.

**Tests.** The cases, `hang-clients-that-know-their-process-ids-keep-others-out`, `TestLearnedProcessIDNamesItsClientAlone` and `TestComputedProcessIDNamesNoOtherClient`.
