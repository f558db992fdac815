# What pgcarpool promises

What the project's first description and today's manual promise, with default settings. A model that wrote none of the product made this list, and [promise-check](promise-check.md) holds a record of clients against it.
Pages are in `docs/`. A number keeps its subject from earlier lists, so there are gaps. A "row" is any write that merges. The [known issues](../docs/known-issues.md) are breaches, not exceptions.

## The first description
- P1. A client gets success only after its row is durably committed.
- P2. Each acknowledged row exists exactly once.
- P3. Every returned ID is that of the client's own row.
- P4. So is every `RETURNING` value.
- P5. An error goes only to a client whose row caused it.
- P6. A row that got an error is not committed.
- P7. The other clients of that batch succeed, also with 500 rows a batch and 1% bad rows.
- P8. The statements of one connection run in order.
- P9. A client reads its own acknowledged inserts at once.
- P10. Explicit transactions pass through unbatched.
- P11. Unsupported statements pass through unbatched.
- P12. When a proxy fails, an uncertain outcome shows as a connection error.
- P13. A batch with an uncertain outcome is never sent again.
- P14. Rows of many clients share a statement, yet each gets the result, error and ID that it would get alone.
- P15. Applications change only the address. PostgreSQL 15 to 19 needs no extension and no superuser.

## Durability, barriers and replies (promises.md, errors.md, sessions.md)
- P16. Every commit waits for the disk and any synchronous standby, whatever `synchronous_commit` says. A skipped insert waits until the row that it met is durable.
- P17. A stricter commit level is kept. A commit that stopped waiting for its standby is no success.
- P18. An uncertain outcome is ERROR 08007 and the session's end, or a broken connection with no error.
- P19. After any other ERROR the row is never committed, and the connection stays unless its state was lost. After a drain's 57P01 or a FATAL refusal, neither it nor anything behind it ran.
- P20. A row is uncertain only if its node, backend or link has failed. A client's own cancel or timeout never makes it so. Unsent rows go on another backend.
- P21. A killed node's connections are reset, or for postgres.js closed. Other nodes' clients see no error.
- P116. A barrier changes nothing. With the synchronous standby away, only writes and the cases in "Durable commits" wait for it.
- P117. A refused `SET`, `RESET`, `DEALLOCATE` or unproved `EXECUTE` is FATAL; a refused plain statement or `COPY` is an ERROR. A refused pool reset succeeds, and the next request gets the FATAL.

## Merged rows (merging.md, differences.md, architecture.md)
- P23. A single-row autocommit insert merges, as a simple query or one Execute with its Sync, for the listed values, types and tables. `INSERT` is the only right needed.
- P26. `DO NOTHING` gives each client its own count. `DO UPDATE`, with or without `WHERE`, acts as alone, also for one key twice in a batch.
- P27. A bad row's error is the server's own, exact in every field. A wrong guard costs only time.
- P28. Rows share a commit, 2,048 at most, only with the same database, role and settings. Tables, `application_name` and timeouts may differ. So may zones, paths and custom settings, unless the write could read them.
- P29. Whatever does not merge passes through, which is always right.
- P30. A row runs alone if it may be bad, waits for a lock, is over 2 MB, has computed results over 64 KB, or its sequence is near its end. No last value is wasted.
- P31. A batch commits only if its tables and functions are still what its plans assume.
- P33. `COPY`, arrays and a statement for each row give the same results, also in one flush.
- P34. Each row or unit has its own `now()`, between its client's send and the reply.
- P35. IDs follow each other and `setval`, also with `CACHE` above 1: an insert sent after another was acknowledged gets a later one.
- P39. A cancel withdraws a row that waits in the node. Time in the node or a batch counts towards no client timeout, unless the row waits for a lock.
- P75. A row that waits for a lock holds up no row that does not need that lock. A batch waits 25 ms as a rule, and 400 at most.
- P76. A flooded or locked table stops no other table's rows. A waiting row with a backend keeps its place in the lock's queue; others are tried at least every 8 s.
- P78. Under a light load a row leaves at once; else it waits for company 24 ms at most. No small row waits for one of 16 KB or more.
- P177. A row whose time may decide a conflict has the time of its arrival. A held write that cannot be given that gets 40001 before it runs. Two updates of one row that write a rounded time get a commit each.
- P178. A batch fits its part of the server's lock table, unless its table is partitioned only by time.

## Updates, deletes, look-ups, units and folding (merging.md)
- P118. At `READ COMMITTED`, an `UPDATE` or `DELETE` by a whole unique key merges. Each client gets its own count, 0 or 1, and values.
- P119. A merged count of 0 waits for the disk and any synchronous standby too.
- P120. `FROM`, `USING`, subqueries, a `SET` of the key, deferred constraints, and deletes from a referenced table or under row security pass through.
- P121. At `READ COMMITTED`, an insert that looks up one row of another table by a unique key, in a subquery, `SELECT` or `WITH`, merges and acts as alone.
- P122. Up to 16 rows in one `VALUES`, and up to 8 writes under one Sync or in one query, within 32 KiB, merge as a unit.
- P123. A unit is stored whole or not at all, has one `now()`, and gets its IDs in order.
- P124. A unit with a bad row gets its exact error. If it is cancelled, refused or uncertain, its first statement gets the error, which holds for all.
- P125. Upserts that add to integer counters of one key fold into one update. Each client still gets its own count and counter value.
- P126. Nothing folds with a `WHERE`, row security, triggers, a constraint on the counter, or `wal_level = logical`.

## Triggers, functions and calls (functions.md)
- P127. A write merges although its SQL or PL/pgSQL triggers and functions compute, change or drop the row, look up by key, draw, append, notify or update one row by key.
- P128. Each client then gets its own count, values, notices, errors and `lastval()`.
- P129. `SELECT f(..)` and `SELECT * FROM f(..)` merge if `f` writes and does only what a trigger may. Several result rows make it run alone.
- P130. Code that reads `now()` or the transaction's ID shares no transaction. Nor does code that updates and sees the time, deletes, scans, or has `EXECUTE`, `EXCEPTION`, `SET` or locks.
- P131. No notification is lost to merging: only payloads with the row's key or a random UUID merge.
- P132. Batches whose functions update the same table do not deadlock, on any number of nodes.
- P133. A changed function needs no reload. A batch that meets it rolls back, and its rows run under the new one.
- P134. `no-merge` for a table also stops what writes it through a function. `share-transaction` lifts only the causes that the page names.

## Sessions, owners and kept plans (sessions.md, errors.md)
- P36. `lastval()` and `currval()` give the client's own value.
- P38. If notifications are lost, the session ends with an error that says so. Up to 8 GiB of them wait on disk for a slow listener.
- P40. No other client sees a client's role, settings, locks, temporary objects, cursors, channels, statements, sequence values or seed.
- P41. Settings follow the client, whatever made them. Rollbacks and savepoints count, and `RESET` gives the startup value.
- P42. Prepared statements follow the client. Where a new copy could mean something else, it gets 0A000 before it runs.
- P44. State that cannot move pins a backend, and `pg_backend_pid()` pins it for life. A pinned client's statements do not merge, so no row is stored after its lock is lost.
- P48. A wait for a backend or pin ends with 57014 on a cancel or timeout, and after 30 s with 53300, or 57P03 if the node is paused or has no primary. Nothing has run.
- P49. A backend lost before the send gives 08001. Lost with a transaction or other state, it gives the server's error or 08006, and the session ends.
- P50. A statement whose client leaves is stopped within a few seconds.
- P52. Every row is written with its client's role and rights.
- P135. A client that runs unproved code owns its backend, with an exact session, until it leaves or sends `DISCARD ALL`. Then the backend is closed.
- P136. The log, `SHOW PINS` and `pgcarpool_session_owners_total` name what could not be proved.
- P137. Dynamic SQL made of constants, quoted names and quoted values is proved, and shares backends.
- P138. Now P183.
- P139. A node notices DDL whoever makes it. A custom setting that a client never made reads as NULL.
- P140. A cancel request may land on any node. `pg_cancel_backend` and `pg_terminate_backend` take a login's ID through its node. `pg_backend_pid()` is safe as a key.

## Failures and backends (promises.md, failover.md, backends.md)
- P65. Nobody notices when an idle backend is terminated. Terminating a `pgcarpool flush` backend is always safe.
- P66. On a restart, crash or failover, sent rows get 08007 and open transactions fail. `/readyz` fails, logins get 57P03, and new statements wait for up to 30 s. P191 says who stays.
- P67. A node never goes back by itself to a host or timeline that it has left, and changes clusters only in a `PAUSE`. It keeps nothing on disk; see P192.
- P68. If the primary acknowledges no packets, `/readyz` fails; sent rows get 08007 and the rest 53000, within about 30 s.
- P69. If the primary stalls or its standby is away, rows in a flush wait for their true outcome, or for another primary. Others get 53000 after 30 to 36 s.
- P70. A read-only only host gives inserts 25006, and serves reads. A full disk gives the server's 53100.
- P71. A paused or cut-off node delays, elsewhere, only rows that need its keys. A half-sent flush frees them in 5 to 12 s.
- P74. A client that stops reading hurts nobody else.
- P79. A node holds at most `max-backends` connections. Without it, nodes share what the server has free, 3 to 100 each, and leave a tenth.
- P141. With a budget of 6 or more, a blocked role or database stops no other, nor logins or the console. A sudden crowd behind a lock holds others up for about 0.3 s.
- P142. A node leaves a silent primary within 2 s of the promotion of a standby that has all commits it has seen.
- P143. Three seconds after a login's last client has left, it has no backend, so `DROP DATABASE` works.
- P179. A node stops if a second listed host starts to take writes.
- P180. A merged write runs under the zone and styles that its client was last told.

## Several upstreams and standbys (upstreams.md)
- P144. The database name picks the upstream, and an alias its database. Other names go to the default upstream.
- P145. Each upstream has its own roles, backends, failover, `/readyz/NAME` and pause. While one is down or paused, the others go on.
- P146. The console `pgcarpool.NAME` admits that section's admins, and shows and steers only it, but for `RELOAD`, `SHOW CONFIG` and `SHOW STATS`.
- P147. A `standby` upstream never uses a primary. Nothing merges there, and writes get the server's refusal, also at a promotion, unless the client has overridden `default_transaction_read_only`. `max-lag` bounds its lag.
- P148. Clients are disconnected when their standby is promoted, restarted or replaced, so none sees time run backwards.

## Pause, reloads, drains and upgrades (operation.md, configuration.md, monitoring.md, CHANGELOG.md)
- P100. `PAUSE` holds new statements, and returns when open ones have ended, or been ended after 5 s. A restart of PostgreSQL in a pause of under 30 s fails no statement.
- P102. A reload disconnects nobody, and changes nothing if it fails. It reports settings that need a restart.
- P103. On SIGTERM `/readyz` fails at once. Each taken row and open transaction finishes, then comes 57P01. Nothing is uncertain, and the exit status is 0.
- P104. A second signal or `drain-timeout` ends running statements as uncertain, and the exit status is 1.
- P107. `/healthz` is 200 while the process runs. `/readyz` is 200, or 503 with the cause.
- P108. No log line or metric holds a password or a row's values. Uncertain outcomes are counted.
- P109. A node outlives a panic, counts it and logs its stack.
- P149. After `PAUSE` has returned, no client of the node commits anything until `RESUME`, not even a killed process's. Idle clients keep their state and locks.
- P150. A reload may change the upstream's hosts, password and TLS, but not its user or database. It drops the host in use only while that is down or paused.
- P151. A renewed `tls-cert` is in use within a second, and a refused upstream password is read again, with no signal.
- P152. `UPGRADE` or SIGUSR2 gives new clients to the new binary, and no client sees an error. Old ones keep their state until they leave or `FINISH UPGRADE`. No row goes to a server that the newest process has left.
- P153. If the new binary cannot start, `UPGRADE` says why and nothing changes. If it dies later, an older process with clients takes over, if it has the same settings.
- P154. Console commands, `max-clients` and `max-backends` cover all of a node's processes, up to 16. The first stays; if it is killed, all end.
- P155. Config files, flags, console commands and metric names of 0.3.1 keep working, but for the changelog's table.
- P156. `KILL` disconnects a client, rolls its transaction back and frees its locks. A request that may have committed gets 08007, or a reset after 5 s. `DISABLE MERGING` passes writes through.
- P157. An unknown or bad setting stops the start, and is named. A database that is down does not.

## Replication, backups and memory (operation.md, compatibility.md)
- P158. `pg_basebackup`, standbys, subscriptions and CDC tools work through a node. Their writes are durable; `PAUSE` holds their SQL, but not their streams.
- P159. Under logical decoding each row has its own LSN. One acknowledged before another was sent is never behind it in the log.
- P160. `pg_dump` through a node is the same byte for byte.
- P161. Messages over 32 KiB share `message-memory-mb` and wait their turn.
- P162. A message over 64 MB, or over 10,000 prepared statements, gets 54000; a client past `max-clients` gets 53300. Results of any size are streamed.

## Logins and revocation (security.md)
- P163. A client gets in only if the database has just accepted the same role, database and secret. Refusals are the server's own.
- P164. A remote client, or any behind a balancer, proves a password, never in the clear without TLS. A failed look-up never falls back on a weaker method.
- P165. The first host rule that fits decides. No fit is a refusal, and a line outside the subset is an error.
- P166. A changed or expired password, `NOLOGIN`, `CONNECT`, memberships, `pg_hba.conf` and new defaults reach new logins at once.
- P167. A client with an old password stays while its login has a backend from before. Changing the password and terminating all the role's backends throws it out.
- P168. A connected client never reaches a role or database that was dropped and made again.
- P169. A login trigger fires for each client, can refuse it, and its settings stay with that client.
- P170. Revoked catalog rights have only the listed effects. A login that lacks a needed one gets 42501, which names the object.
- P181. The node's own queries run no code of a lesser role's. The database's certificate is checked as by libpq.

## Tools, versions and packaging (advise.md, operation.md, compatibility.md, README, packaging/)
- P171. `explain` exits with 0 and the merged SQL, 2 and every cause with a remedy, or 1 on an error. It needs no node.
- P172. `advise` writes nothing, tries only the URL's role's statements, and gives a range of gain and the causes against merging.
- P173. `check` writes nothing, opens no port, tests each upstream, lists unproved code, and exits with 1 if a line says `FAILED`.
- P174. On a PostgreSQL after 19 nothing merges, and no client shares a backend. A pooler as upstream is refused.
- P175. The listed drivers merge as the table says, and resend no uncertain row, but see X3.
- P110. With `haproxy.cfg` and `haproxy.nft`, a dead node shows as a reset; the second port passes a close on.
- P111. `make demo` and `make test` find or install PostgreSQL.
- P114. `carpoolbench faults` exits with 1 if a promise broke. (promises.md)
- P176. The gains are those of the README's table and performance.md, on the machine that they state.

## New since 0.3.1 (reads.md, sessions.md, security.md, functions.md, failover.md, operation.md)
- P182. A merged read gives the rows that it would give alone: the client's own writes, all that were confirmed before it was sent, none that is not committed, and only those that its role and settings may see. One that fails or is slow runs again alone.
- P183. A shared statement or function plan answers as a new session's would. It follows a replaced function or view, a new overload and a table that hides another.
- P184. It also follows revoked rights and memberships, and changed row security. So does a merged write.
- P185. Rows of several zones, styles and paths may share a flush. Each row's times are read and returned under its own client's settings, and it goes to its own client's schema.
- P186. On a lent backend a client has its own startup parameters, and `RESET` returns to them. Where the node cannot ensure that, the transaction gets 40001 and stores nothing.
- P187. A client in `role-map` logs in as its own role, and then is the common one, also to row security. It is ended within a second once it loses the membership. Other roles are not mapped.
- P188. A local role and local claims govern their own transaction under row security, and nothing after it.
- P189. A client in `own-backend` keeps one backend from its login on, and has its true process ID. None of its statements merge.
- P190. A solo row has its own transaction, time and transaction ID, and runs the present triggers. P1 to P20 hold for it.
- P191. A client stays through a crash or failover only if the next primary has every commit that it was told of. All merged writers stay if that is a synchronous standby which has followed for some seconds, and has not restarted since.
- P192. A node takes a primary only on evidence, so even a new node confirms no row on an old primary that alone answers. Without evidence it says what is missing, and waits for `USE`.
- P193. After `PAUSE ALL NODES` has returned, no client of any node commits until `RESUME ALL NODES`. That holds for nodes that start later, and across a failover. A restart or switchover meanwhile fails no statement.
- P194. `backend-password-roles` keeps clients across a changed or expired password. `cert` admits a client by its certificate.
- P195. The console opens with no primary. `pgcarpool_ready` is 0 while any upstream that takes writes is not ready.

## Exceptions that the manual states
- X2. `fsync = off`, or promoting a standby that was not synchronous, loses rows. Nodes fence no old primary: with a late fence and no synchronous standby, rows can go there for 2 s or more. With `upstream-fenced`, a new node takes an old primary that alone answers.
- X3. Laravel resends when a node is killed, lib/pq behind a balancer that turns a reset into a close, and syslog-ng after 08007.
- X5. An uncertain row may commit later, so not finding it does not make a resend safe.
- X7. Valid rows can get 53000, 53300, 57P03 or 08001 under overload, a pause or an outage.
- X8. A frozen node keeps transactions open. A batch can close a deadlock circle that single rows would not.
- X9. A batch has one transaction ID and commit time. Rows of different batches can have the same `now()`. IDs within a batch need not follow arrival.
- X10. Sequences get more gaps. With `CACHE` above 1, a transaction, or a batch after another backend's draw, loses the rest of its cache.
- X11. Server logs and statistics show the proxy's statements, and errors that no client sees. A merged row gets no `LOG` or `DEBUG` messages.
- X12. A cancel, timeout or `KILL` does not stop a sent row, merged or solo.
- X14. Only small autocommit statements merge. merging.md, functions.md and reads.md list what stops that.
- X16. A drawn value that cannot be read back is forgotten (55000). Functions, triggers and defaults see only their own transaction's draws.
- X20. The rest of differences.md, and "What costs a new connection" in sessions.md.
- X29. Past half of the backends, rows wait for locks in the node, outside the server's queue. One may be stored that directly would have timed out.
- X30. Pins and owners are capped. Past the cap a statement gets 53300, or is answered and its session ends.
- X31. `plain-functions`, `unproved-code=share`, `share-transaction`, `share-lsn`, `quiet-extensions`, `role-map` and `USE` each give up what their page says.
- X32. Code that another session defines and takes back within a transaction can lose state. A client's own plan may miss a new namesake table for a minute.
- X33. A restart or failover ends clients that are pinned, listen or have an old password. With no evidence, as after a lone server's crash, it ends all who have had an answer.
- X34. A standby may lag by any amount, so P9 does not hold on it.
- X35. Loopback and socket clients count as local. Connected clients outlive `NOLOGIN`. Host rules see the alias. HTTP has no password.
- X36. Clients in a transaction may pass `message-memory-mb`. While others wait, one that stalls 10 s in a large message is cut.
- X37. Drains and the console do not know replication connections. Connect a synchronous standby directly.
- X38. A reload of the server's zone or styles may reach merged writes 0.5 s late.
- X39. The image, the RPM package, the systemd unit, a Kubernetes cluster and managed services were never run.
- X40. More busy roles than backends cost a connection for each turn. So do more sets of startup parameters, where nothing is lent.
- X41. On a lent backend, a statement can get 40001 while any function changes, or if its check fails in a fault. So can a transaction that reaches a domain or resets its path early, once for each role and node. Nothing is lent in a database with code that could reset a setting.
- X42. A held write whose time may decide a conflict gets 40001, and so does held code whose SQL the node cannot see.
- X43. The reads of a convoy have one `now()`, and count in `xact_rollback`.

## Weaker than in 0.3.1

| Promise | What is weaker | Upgrade step |
|---|---|---|
| P14, X41 | Clients that differ in zone, style or path at login can get 40001, even for a plain insert. Before, they only waited for a login | Added after this reading |
| P39, X12 | A busy write under a trigger that reads `now()` passed through, so a cancel or `statement_timeout` stopped it. As a solo row it may be stored | Added after this reading |
| P183 | A write with over 1 MB of replies gets 40001 if a definition changes meanwhile. | Added after this reading |
| X43 | Reads of different clients can have one `now()`, and `xact_rollback` rises | Added after this reading |
| P100 | `PAUSE` fails while any transaction from before the node's start is open | Yes |
| P156 | A killed client whose commit waits gets a reset after 5 s, where the manual had 08007. Both mean uncertain | None, and none is needed |
| P66, P191 | Idle clients outlive a crash only on evidence | Yes |
| P67, P142, P179 | A node may wait for an operator, and stops at a drill | Yes |
| P44 | `pg_backend_pid()` pins for life | Yes |
| P177, X42 | Held writes can get 40001 | Yes |
| P36, P42 | More cases of 55000 and 0A000 | Yes |

Two of the new promises were cut to fit what [the check](promise-check.md#what-it-found) found: P187 had ended a client at once, and P191 had held for any listed standby.

The shorter manual no longer states that `--jobs` works for `pg_dump` (P160), or that no login takes all the message memory and that it returns after a peak (P161). We saw no sign that those have changed.
