# Open bugs that have no file of their own

Each has a test in test/known, and was found by a model that tested or wrote the neighbouring fix, or checked the manual against the code. No fix has been tried for what the test shows, unless the row says so.

| Test | Cause |
|---|---|
| `loss-write-by-an-operator-class-is-not-durable` | What is left after [a fix](implied-code-wrote-unseen.md). The hint does not follow operator classes |
| `wrong-commit-amid-a-query-gets-08007-when-primary-is-made-read-only` | What is left after [a fix](chain-got-08007-behind-a-fence.md). Its own backend is busy, and the pool gives out no other |
| `wrong-cancelled-begin-ends-a-lock-holder` | Statements behind a refused `BEGIN` must not run in autocommit, and only a session with no backend can be in a failed transaction that the server does not know of. So `endUnsent` ends a pinned one, as it does any session for a `SET`. Judged on paper: to fail the transaction on its backend would let the statements behind its `ROLLBACK` run during the pause |
| `wrong-lastval-fails-in-an-execute-ahead-of-discard-sequences` | Caused by [a fix](lastval-outlived-its-end-in-a-query.md), which stays since the old bug gave an old ID. A statement is rewritten once, for its last `EXECUTE` in the query |
| `wrong-commit-amid-a-query-gets-08007-while-standby-is-away` | [No seal fits](commit-that-goes-on.md), so each such client holds one backend and needs a second, for which it waits only `backend-wait` |
| `wrong-restart-ends-idle-client-with-older-password` | Caused by [a fix](new-password-revived-an-intruder.md), which stays since the old bug let an intruder stay. A restart ends all of a role's backends, as a purge does |
| `wrong-replication-connection-exceeds-max-backends` | Caused by [a fix](standby-could-not-return-to-a-full-node.md), which stays since the old bug stopped all commits. No place is kept for a standby that has left |
| `wrong-statement-timestamp-is-later-than-now` | The node begins the transaction by an earlier message: a `BEGIN` on a replication connection, and the Parse of a [converted query](skip-went-unseen.md) |
| `wrong-lastval-for-many-rows-runs-into-the-timeout` | Caused by [a fix](lastval-missed-a-new-default.md), which stays since the old bug stored wrong IDs. Each call runs a query |
| `hang-reads-of-a-hardened-role-wait-for-an-absent-standby` | Caused by [a fix](skip-went-unseen.md), which stays since the old bug lost rows. Code that cannot be read is taken to have skipped a row |
| `hang-chain-behind-an-empty-update-takes-a-second` | Caused by [a fix](skip-went-unseen.md), which stays since the old bug lost rows. `secureOpen` looks for a new trigger on a second backend, and waits to be refused one. Judged on paper: to give up at once would skip that check where a backend comes free within the second |
| `wrong-hardened-dynamic-write-gets-08007` | Caused by [a fix](skip-hid-behind-a-transaction-id.md), which stays since the old bug lost rows. Each such write takes a barrier, which needs one of the two. Judged on paper: every other write to the log needs a right, fires event triggers or alters the role, and the counters of rows do not tell this transaction from earlier ones |
| `hang-chained-transactions-outlast-pause-and-drain` | A pause and a drain act between transactions, and such a session is never there. A fix would hold or refuse a statement inside a transaction that has done nothing yet |
| `wrong-prepared-insert-fails-for-good-after-a-restore` | A restored server has the same system identifier, so the client stays, with the old OID of its parameter's type |
| `hang-logins-wait-behind-chained-commits-while-standby-is-away` | Each barrier first runs on a look-up backend, where it waits 5 s for the standby. Logins need those backends too |
| `hang-lock-timeout-doubles-for-a-deferred-key` | A row that has waited alone for a deferred key gets no refusal from `verdict`, so its session replays it and waits a whole `lock_timeout` again |
| `wrong-parse-fails-at-a-locked-sequence` | Caused by [a fix](stopped-row-confirmed-a-parse.md), which stays since the old bug came with every locked table. Any lock that the check of a flush or a study meets is taken for that of the table |
| `wrong-lifted-fence-keeps-out-a-role-with-its-own-default` | Caused by [a fix](login-from-before-a-fence-lifted-it.md), which stays since the old bug lost rows. Such a login cannot see whether the fence is still there, and the proxy's own is refused |
| `wrong-cached-login-with-a-custom-option-gets-no-backend` | What is left after [a fix](client-of-a-cached-login-had-no-backend.md). By reading: the login starts a trial in the background, whose dial `reserve` takes for a backend of the role, so it opens none with the options |
| `wrong-cached-login-leaves-a-stale-connection-limit` | Caused by [a fix](client-of-a-cached-login-had-no-backend.md), which stays since the old bug ended sessions, and a direct login would have got this 53300. By reading: the refusal of the dial in `reserve` is repeated for up to a second |
| `hang-locked-table-in-a-default-stalls-a-hardened-role` | Caused by [a fix](closed-catalog-lost-a-setting.md), which stays since the old bug lost settings. Printing the default opens the table, and `pg_depend` does not tell a default from a mere argument of that type |
| `wrong-custom-setting-misses-a-reload-after-reset` | A fix was [tried and undone](custom-setting-missed-a-reload.md). Nothing tells whether a `RESET` has run, so the value is carried as the client's own |
| `hang-explain-of-a-merge-waits-for-an-absent-standby` | Caused by [a fix](merge-skipped-unseen-in-a-function.md), which stays since the old bug lost rows. `mergeAction` counts a `MERGE` inside any other command as a skip, whether that runs it or not |
| `loss-write-by-an-implied-domain-or-operator-is-not-durable` | What is left after [a fix](implied-code-wrote-unseen.md). The hint follows the domains of a table's columns only where its name stands as a type, and implies no operators in `COPY` |
| `loss-setting-is-lost-with-no-pin-taken-under-a-small-limit` | Caused by [a fix](spare-pins-filled-a-limit.md), which stays since the old bug refused all other clients of the role. `FewPins` allows no spare pin under a limit of 2 |
| `loss-hardened-role-loses-a-setting-by-its-spelling` | What is left after [a fix](closed-catalog-lost-a-setting.md). The pattern in customs.sql knows only plain quotes |
| `hang-column-named-like-a-table-costs-a-backend-for-each-read` | Caused by [a fix](implied-code-wrote-unseen.md), which stays since the old bug lost rows. The hint takes each word that names a table for its row type, and follows all operators of a name |
| `hang-outage-refuses-blocked-inserts-a-few-at-a-time` | Each turn in the waiting room waits a whole `backend-wait` for its backend. Few rows have a turn at a time, and the rest are excused from `park-timeout` |
| `wrong-statement-timeout-at-a-closing-sync-resets-the-connection` | The statement that raises a commit's level reads all locks under the client's timeout. Since [a fix](cancel-at-a-sync-confused-drivers.md) its 57014 is a reset |
| `hang-locked-table-behind-a-called-function-stalls-a-hardened-role` | Caused by [a fix](closed-catalog-lost-a-setting.md), which stays since the old bug lost settings. `printedSQL` does not follow the result type of a function that a body calls |
| `leak-origin-set-by-a-trigger-under-a-cascade` | The trigger runs as its table's owner, whom [the test for origins](dynamic-sql-left-an-origin.md) does not count |
| `loss-origin-is-dropped-for-a-role-that-may-not-ask` | A backend that [may have an origin](dynamic-sql-left-an-origin.md) is closed, and not kept |
| `wrong-custom-setting-misses-a-reload-after-a-local-set-beside-dynamic-sql` | `withoutConfigured` keeps a value unless it can only have been set locally |
| `wrong-timed-out-dynamic-call-ends-pipelining-session` | Dynamic SQL may have been meant to leave a setting, on which the next request could rely |
| `hang-one-reload-stalls-inserts-behind-many-startup-options` | A reload makes every profile stale, and each set of options then costs a login in the queue that a merged insert needs too |
