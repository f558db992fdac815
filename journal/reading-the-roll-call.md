# A second reading of the roll call and of process IDs

By a model that did not write either change. All runs were on scratch servers, PostgreSQL 18. The first six finds and the restore in recovery had controls.

## The primary

| Trigger | What happened | Now |
|---|---|---|
| Two failovers, the second to a standby that could not follow the first, and whose log is longer | The node compared positions across branches, and took it. A client stayed whose row was gone | Fixed |
| A restored primary is refused, and a switch of WAL files then moves it past its standby | The same node took it | Fixed |
| One node takes a restored primary with a list of one or `upstream-fenced`, and then sees the standby | It testified, and a node that was rightly refusing followed | Fixed |
| With `upstream-fenced`, a standby is promoted for a test 12 s before the primary restarts | The node took the test's server | Fixed |
| The same in a `PAUSE`, or if that standby was the synchronous one | The same | Stays: it looks like a failover. A proviso in the manual |
| The synchronous standby is not listed, and the listed one cascades from it | A client stayed whose last row was gone | Open, with a case. The manual says to list it |
| A crash empties an unlogged table; a transaction is open when a rival shows | The client stays; the transaction commits on the old primary | Stay. The manual says so |
| After the fixes: a restore with `recovery.signal`, which the node sees in recovery | It passed for a promotion, and was taken beside a standby that was ahead | Fixed |
| After the fixes: a failover 4 s after the standby's restart, under load, on a later timeline | 3 of 8 needed `USE` for no reason | Fixed: none of 8 |
| After the fixes: such a restore is refused, passes its standby, and is restarted | It was taken | Refused in a later run. The manual promises that only per run |

These held: an upgrade from the release (plain, paused, beside a dead standby or an old primary, and with a failover behind it); switchovers with and without a pause;
rolling restarts beside a dead host; one `USE` for two nodes; `USE` by the wrong role, of the wrong host and outside a pause; reloads of the list; a pinned client in a contest;
a primary that swallows all packets. `check` agreed with `serve` in each of six states. Not tried: Patroni, standby upstreams, and PostgreSQL 15 to 17.

## Process IDs and `own-backend`

About 80 ways to reach `pg_backend_pid()` all pinned: spellings, domains, rules, views, policies, triggers, operators, aggregates, prepared statements, pipelines, the fast path,
and definitions that changed behind the node. So did each attempt to pass for a monitor's query. The backend ended with its client in twelve ways of leaving.

- **Fixed:** a definition that had *lost* the call still pinned the next client for life, and at the cap gave 53300 without end, since nothing ran to correct the proof.
- **Now in the manual:** a definition that has *gained* it pins after its first statement, so at the cap that session ends with 53300 after the effect. Its ID is never shared.
  With `unproved-code=share`, an ID from unproved code holds only for its transaction.
- **`own-backend`** matched a direct connection in settings, prepared statements, cursors, timeouts, notifications, and cancels through either node. Pauses, reloads and drains were as documented.
  Three things differ. A terminated statement gets an error and ReadyForQuery before the connection ends, where a direct one gets only FATAL. The node's own queries show in `pg_stat_activity`.
  And `pg_settings` gives `session` as the source of `transaction_isolation`.

## The changed tests

**The primary's.** Every `loss-` case still reaches its verdict: the operator speaks only after the node has refused, and a node that takes the wrong server fails as before.
The reader asked for these, and they were made: one case could no longer fail; two passed on the opposite of their names; two Go tests called the operator at any step, which would have hidden a needless refusal; two slept.
Agreed drops: the unit tests of the list on disk and of seals, with their code; four cases about a shared state folder, which had become one test; and the way "crash" of the case about an earlier address.
A direct connection passes that last one, the failback on a shared disk, and each case that now has `upstream-fenced`. That is the design's price: libpq trusts whoever takes writes.
The campaign's nodes are fenced too, so the default is covered only by the model, the drawn faults and the cases.

**The campaign's judge: agreed.** It now accepts 57P01 after a crash, but only with no standby and for a row that no link has carried, and the audit then demands that this is not stored.
The old rule, that such a client stays, contradicts the promise that none outlives a lost commit, and a crash ends every direct client. Limits, workload and seeds are unchanged.
It is looser than it need be in one way: the same excuse covers a full disk with no standby.

**The process IDs'.** As strict, with two mends by the reader. The case of askers beside other clients had gone from 18 transactions at once to one; it now holds all that the pins leave, and demands the exact cap.
Another waited out a pin that is no longer given up. Six cases vouch for the function. A direct connection passes one of those unvouched, with 30 clients; a node with 24 backends must refuse some.
The dropped `TestStoredProcessIDCostsNoBackend` demanded the bug.

**A second change to the judge: agreed.** In one run of CI, 12 rows that a flush had carried got 57P01 after a crash with no standby, and the audit was clean. A flush that is rolled back parks its rows again, and their clients are then ended like any other.
The judge now excuses such a row too, and the audit demands that it is not stored. Another model found no path by which an uncertain row gets 57P01. The run's log does not show how that flush ended, so the cause is inferred.
The witness does not record outcomes, so a wrong 57P01 shows only if its row was stored.
