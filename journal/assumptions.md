# What merging assumes about PostgreSQL

A model that wrote none of the code listed what the flush, the planner and the replay take for granted, and
looked each point up in PostgreSQL 18.6's source. Paths are under `src/backend` unless they name a page of the
manual. Only the omitted domain column was also looked up in 15's source. Every fault below was reproduced on a
real server.

## Assumptions that hold

| Assumption | Where it was confirmed |
|---|---|
| Execute of an INSERT or COPY does not commit; Sync does | `tcop/postgres.c`: `exec_execute_message` commits only for transaction commands and those that need it at once |
| After an error the server skips every message up to Sync, a COPY's data included | `tcop/postgres.c`: `ignore_till_sync` |
| `statement_timeout` does not run during the commit | `tcop/postgres.c`: `finish_xact_command` disables it first |
| Deferred checks precede the commit record, and interrupts are held from then on | `access/transam/xact.c`: `CommitTransaction` |
| A committed transaction cannot be reported as aborted | `xact.c`: `RecordTransactionAbort` panics instead |
| A local `synchronous_commit` still applies at the commit | `xact.c`: `RecordTransactionCommit` reads it before `AtEOXact_GUC` resets it |
| A wait for a standby that ends early gives a WARNING or a lost connection, never an ERROR | `replication/syncrep.c`: `SyncRepWaitForLSN` |
| A foreign key's check can be told by `FOR KEY SHARE` in its query | `utils/adt/ri_triggers.c` |
| The literal `'now'` is the start of the transaction that parses it | `utils/adt/datetime.c`: `DTK_NOW`, `GetCurrentTimeUsec` |
| A `regclass` constant makes a prepared statement depend on that relation | `optimizer/plan/setrefs.c`: `fix_expr_common` |
| A change to such a relation has the statement parsed again, not just planned again | `utils/cache/plancache.c`: `PlanCacheRelCallback`, `RevalidateCachedQuery` |
| Taking a table's lock brings in pending invalidations | `storage/lmgr/lmgr.c`: `LockRelationOid` |
| Each row is inserted and returned before the next is read, so the tag is its own | `executor/nodeModifyTable.c`: `ExecModifyTable` |
| Set-returning functions in a select list advance together and pad with NULL | `executor/nodeProjectSet.c`: `ExecProjectSRF` |
| The seed of `random()` survives an abort | `utils/adt/pseudorandomfuncs.c`: it is a static variable |
| A binary value with spare bytes is refused, in an array and in a COPY | `utils/adt/arrayfuncs.c`: `ReadArrayBinary`; `commands/copyfromparse.c`: `CopyReadBinaryAttribute` |
| Binary COPY hands the column's modifier, and also NULLs, to the type's receive function | `CopyReadBinaryAttribute`; `utils/adt/varchar.c`: `varcharrecv` |
| The binary form of json and of an enum is its text; jsonb's has a 1 in front | `json_recv`, `enum_recv`, `jsonb_recv` in `utils/adt` |
| Binary COPY reads on to CopyDone, so it cannot swallow the Sync behind that | `copyfromparse.c`: the EOF marker, and `CopyGetData` |
| COPY needs INSERT on its columns, and is refused under row security | `commands/copy.c`: `DoCopy` |
| COPY tests constraints and partition bounds, and computes generated columns | `commands/copyfrom.c`: `CopyFrom` |
| COPY writes a given identity value and runs no rules | The manual's COPY page, Notes |

## Assumptions that were wrong

| Assumption | What happened | Why | Remedy |
|---|---|---|---|
| COPY treats an omitted column as INSERT does | With a `NOT NULL` domain and no default, 223,980 rows were acknowledged that alone get 23502 | INSERT casts the NULL to the domain (`optimizer/prep/preptlist.c`); `BeginCopyFrom` only looks for a default | No COPY for such a plan |
| Any bare reference to the ID column returns the drawn ID | On 18, `RETURNING old.id` gave the ID in place of NULL | `ExecProcessReturning` uses an all-NULL old row | No COPY for `old` |
| A COPY's replies are counted like an INSERT's | 1,000 clients that began together all got 08007 for committed rows | The reader expected an early check that a COPY never sends | Expect none |
| A wrong row count means that the outcome is unknown | A new rule, or a trigger that returns NULL, cost 40 of 40 busy clients their connections | The count arrives before the check that rolls the batch back | Read on to the Sync, and judge the count only after a commit |
| Whatever changes a table's facts invalidates the check | Inserts kept merging under a policy after `ALTER ROLE .. NOBYPASSRLS` | `PlanCacheRoleCallback` spares statements that read no table with row security | Test `row_security_active` in the check |
| Each guard is a remedy only once, so recovery ends | One orphan among 20 rows caused over 10,000 flushes in 4 s, and good rows timed out | The key's `=` was not on the search path. The guard failed, was dropped, and was prescribed again | A dropped guard is no remedy |
| A limit on the number of forms bounds their memory | 1,861 upserts, each with a new 100 KB literal in `SET`, took the proxy to 1.7 GB | Literals after `VALUES` stay in the form | Pass long forms through |

With these remedies each case gave the server's own answer, and the last took 23 MB.

Three of the seven need a batch large enough for COPY. The first attempt to provoke them parked 300 rows behind
a table lock, and found nothing: a shape that has just waited for a lock does not use COPY. A free-running load
of 1,000 clients showed all three within seconds.

## What the search did not break

A build with the race detector served 700 clients for 25 s on each of 15 and 18: inserts with four kinds of bad
row, upserts on 20 keys, cancels and 15 ms statement timeouts. Meanwhile the table was altered, analyzed and
locked, the parent row was locked, and flush backends were cancelled and at last terminated. Sampling
`pg_stat_progress_copy` showed that COPY was in use.

All 386,995 acknowledged inserts were stored once, each with the ID that its client got. No row that got a
definite error was stored, no error went to the wrong client, and the counters equalled the 99,084 acknowledged
upserts. The detector reported nothing. Failover and synchronous standbys were not part of this run.
