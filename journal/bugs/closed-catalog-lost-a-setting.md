# A role with a closed catalog lost a function's setting

Case: `loss-setting-is-lost-when-the-catalog-is-closed`, now narrowed. Found by a model that tested a neighbouring fix, or checked the manual against the code.

**How it showed.** `pg_cast` was revoked from `PUBLIC`. A function set `app.tenant`, and its caller's next transaction did not have it. 0.1.0 kept it, since it did not read that table.

**Cause.** One refused table fails the look-up of a statement's definitions. The session then also skipped the survey for the names of custom settings, which needs only six tables.
And the survey itself failed as a whole if one of those was closed.

**Fix.** The survey no longer depends on the look-up. It asks which of its tables the role may read, and searches those. Without `pg_proc` it finds the functions in `pg_depend`, which every role
needs anyway, and has them printed by `pg_get_functiondef`, if the role may call that. A partial survey counts only for roles to which the same is closed.

**Cost.** One more query before each survey. For such a role, one or two more in each transaction, and a survey on each new backend and after DDL. With 1,000 functions and `pg_proc` closed, on 18 and a
loaded machine, one run each: a call took 6.7 ms against 6.0, and 31 against 24 where each needs a new backend. Beside three loops that made and dropped functions, four clients made 1,276 calls in 10 s against 3,105.

**A bug that it caused.** A model testing the fix locked a table whose row type stood in a parsed body, as `ROW(..)::t`. Printing that waited for the lock, so the survey failed, and each query of the role
took 2 to 3 s and pinned its client. Now no function in SQL is printed that depends on a table's type. `pg_depend` does not tell the body from the signature, so that leaves out some string bodies too.

**Still open.** A name that stands only in a closed view, policy, default, check or trigger, or in a parsed function body that uses a table, or in an SQL function with a table's type. Policies and defaults cannot be printed without their tables,
and printing the rest waits for the locks of the tables in them. Only a pin would do. But the role's every statement is one that cannot be followed, so all of its clients would be pinned,
and those beyond the cap ended. That was reasoned, not built: `TestHardenedCatalog` demands that such a role's ordinary work pins nothing.

**Test.** `TestClosedCatalogLosesNoSettingOfAFunction` in test/sessions, which failed without the fix, and also with its first form.
