# What a backend takes in at its start

A backend fixes some things when it logs in, or when it first needs them. A client that is moved between backends then meets those of other moments.
Five cases stored wrong values or answered wrongly in silence. Each has a section here.

## Half a `DateStyle`

JDBC logs in with `DateStyle=ISO`. The server adds the order from its configuration and keeps the result through reloads. After a reload from MDY to DMY,
a new client got a backend from before it, and stored 2 January for 1 February. A role's default of `ISO`, and the switch `-e`, do the same.

| Option | Verdict |
|---|---|
| Complete the value in the node, from the server's configuration | An imitation of the server's parser, and the node's own backend may not see that configuration |
| Read it with the profile, and close the backend if it is from before a reload | Tried first, and right. But no other backend has the half value, so each expiry of the profile, seconds apart, costs a login |
| Read it on a new backend once for each reload, and log in with the whole value | **Chosen.** One more login for each role, value and reload |

`TestPartialDateStyleIsCompletedAtTheLogin` compares nine spellings with direct connections, through two reloads and a default.

## A default that hides the configuration

A client from before `ALTER ROLE .. SET TimeZone` still follows the server's zone. A later backend can be rid of the default only by a startup parameter, which outranks a reload too.
The case had the reload last. Reading the code showed the other order: the value to give back was read at the last trial login, which may be from before a reload.

| Option | Verdict |
|---|---|
| End all such clients at any reload | A default is often added and a reload is often for `pg_hba.conf`, so this would end clients in plain use |
| Follow: give new backends the new value, and close the old ones | Judged on paper. A pinned client could not follow, so the ending is needed as well |
| Compare the value with the configuration, and end the client only if it differs or cannot be read | **Chosen.** One query for each setting and reload, and only for such clients |

The check stands behind each lease and ahead of a pinned client's request, so it covers flushes too, and 57P01 comes before anything runs.

A model that did not write the change found that a default which holds for the node's own login hides the value from its newer backends too, so that any reload ended the client.
For a database's default the node now reads it in another database, by one login for each setting and reload.
**Open** for a default of that role or of all: `wrong-unrelated-reload-ends-a-client-from-before-a-default-for-all`, a clear error. The server drops a file's value that a default outranks. `pg_file_settings` is no way out: it needs a grant, and shows the files, not what was loaded.

## Projections that the node cannot read

PostGIS keeps each projection until its backend closes. If `spatial_ref_sys` has another owner, the node must not query it, since planning could run that owner's code.
Its version was the server's count of changed rows, which lags by up to ten seconds.

| Option | Verdict |
|---|---|
| Pin each client that projects | Exact. But scripts that give all tables of `public` to one role are common, and every `geography` query would then need a pin |
| Read it by `COPY`, which plans nothing | Not built: it sends the whole table for each new client, and does not help under row security |
| A backend that has projected serves no client that logs in or first projects later | **Chosen.** 160 reads of 40 clients cost 44 backends, where direct clients cost 40 |

That left `wrong-first-projection-within-a-transaction-is-old-for-seconds`, with any owner. [Its fix](projections.md) has replaced this rule.

## Two that leave no trace

We played each in two worlds on one server, on 15, 16, 17 and 18, and then compared all that the backend can list: every row of `pg_settings` (355 to 398), `pg_db_role_setting`,
the domain's rows with their versions, and the size of `pg_depend`.

| Case | First world | Second world | What can be listed | `app.tenant` |
|---|---|---|---|---|
| `loss-setting-made-by-a-definition-that-comes-and-goes` | A domain's check that calls `set_config` is added and dropped during a transaction | The same, with a harmless check | Equal | `acme`, and NULL |
| `wrong-default-that-comes-and-goes-stays-in-a-backend` | A role's first default is set before a login and removed after it | Both come before the login | Equal | `passing`, and NULL |

Only the name finds such a setting, and the name is in a dead row. So a proxy must treat both worlds alike. In the first case, all that it can know is that the backend has read
the catalog, as each does in its first transaction: to pin for that is to share no backend. In the second, it would have to distrust each login that overlaps any commit.

One trace is left in the second case. While another session holds an older snapshot, a scan counts the dead index entry (1, against 0 with no such snapshot).
That was first judged too dear, and [is now built](#a-default-that-comes-and-goes).
`own-backend` is exact in both cases. [Earlier attempts](what-the-server-does-not-show.md) have more.

### Whether the first can be refused

The check has since learnt to [tell first uses from DDL](first-uses.md), so we tried again. A refusal is possible only by a rule that also hits a client to which nothing has happened.

| A client's transaction calls a function while | Its scans and fetches of `pg_proc` by name and by OID, on 15 and 18 | The body afterwards | `app.tenant` |
|---|---|---|---|
| A body that calls `set_config` is deployed, and then replaced | 4, 4, 1, 1 | The new one | `acme` |
| Only that replacement is deployed | 4, 4, 1, 1 | The new one | NULL |

So what is done to the first client is done to each whose transaction overlaps an ordinary deployment. [The patch](owner-at-an-unexplained-read.patch) makes an owner at each read that no stamp accounts for.
The case is right with it on 15 and 18. But of 60 clients on 24 backends, 44 got 53300 within 4 s with no DDL at all, since a cold backend's reads are such; 44 beside `ANALYZE`, and 45 beside a deployment. Without it none did (one run each, on 18).
A warm start would spare the first two, and leave the third: each deployment would take the backends of all who are running, for good.

Refusing late was judged on paper: end such a client only when it reads a custom setting that the sweep did not ask for. Dynamic SQL can read any, so that ends a migration tool at its next `DO` block, or else leaves the bug.
The case stays open: the only refusal that is right amounts to not sharing backends. A client whose own DDL comes and goes [is an owner already](bugs/own-code-was-replaced-unseen.md).

## A default that comes and goes

We had called the second case traceless, and had thought that it needs two commands within one login. Both were wrong. One `RESET` is enough, if no backend has logged in since the `SET`.
And the server leaves two traces, neither of which is enough alone. So a new backend now serves only if one of them proves that its login read no row which has gone (`login.Passing`).

| Option | Verdict |
|---|---|
| List the settings whose source is a default | What we had. It misses custom settings. Deleted, since the proofs below cover all |
| The server's count of rows fetched through the catalog's index, before and after | **Chosen, first.** A login publishes its counts before it is ready, so the proof is exact. But any other login of a role with a default spoils it, and a busy server would never give it |
| The dead index entry, with no snapshot held | Rejected on paper. The next login of that role, or a second `RESET`, removes it |
| The same, asked in the packet that ends the login | Rejected on paper. It shrinks the window to the server's own time between two transactions, and does not close it |
| The dead index entry, under a snapshot from before the login | **Chosen, while the count fails.** One snapshot serves all dials under way, for 2 s at most. A bitmap scan under `EXPLAIN ANALYZE` counts entries and rows, even with `track_counts` off |

Behind a long transaction, and on a standby, old dead entries stay. Then the dial is repeated, and passes if their number and the oldest transaction are both the same.
A dial without a proof is repeated until its request's wait ends, with a clear error. Before, the second doubtful backend served one lease; now only a client's own trial login gets one, as it could directly.

**Cost.** One more query for each login, and three where the count fails. A server that has never had a default passes by the size of that index. On another, the first login that meets a spoiled count is made twice,
and a backend of the node's own is idle in a transaction while others log in. Where the node has none of its own, it must wait for a moment without other logins.

`wrong-default-that-comes-and-goes-among-other-logins-stays-in-a-backend` erases the entry by a login, a `RESET` and a `VACUUM`, and plays a long transaction and `track_counts = off`.

## Another client's name, while logins are refused

A backend that has had a custom setting reads its name as `''` for good. While the server refused the role's old password, a client that lacked the name got such a backend, and read `''` for NULL.
We had listed that as cosmetic. It is a silent wrong answer: a column's default of `current_setting('app.tenant', true)` stores it.

To give such a client no backend was [tried and undone](what-the-server-does-not-show.md), since it stops a role's workers. Now it gets the backend, and only a flush that may read a custom setting, or a statement that [may read that one](bugs/error-old-password-gets-28000-for-a-setting-of-its-own.md), gets 28000, before it runs.
The proof knows that from `SHOW`, from `current_setting` of a name that may have a dot, and from all code that it cannot read.

## A burst on a new channel

`loss-burst-on-a-new-channel-ends-its-listener` loses no data, and is not silent. We ran it with an insert in the same transaction: the row was stored, and the client had every tag and its ReadyForQuery.
Then it got FATAL 53200. A notification is stored nowhere, and is only due to a session that is connected. A direct listener whose session ends misses the rest too, and knows by the same sign that it must read again.

## The changed tests

A model that did not write these changes read each against its old text.

- wrong-client-from-before-a-roles-time-zone: agreed. Only 57P01 is accepted, and not in the control; any other error, or the old zone, fails. It now waits up to 60 s for the reload to show, where the open case waited 3 s. That is the control's patience, so it no longer bounds how long the old zone lasts. A direct connection stays connected here, so this is a clear error and not the same service.
- hang-two-roles-see-two-versions: weaker, and agreed. Direct clients cost 40 backends and could not pass the old bound of 20. The new one has the same slack of 20, and fails at two backends for each client. The control keeps the old bound.
- wrong-projection-is-old-for-seconds: stricter; its old check is intact.

Nothing was dropped that a direct connection passes under an equal fault.

Another reader's find stays open: if the later default holds for the node's own login too, the configuration cannot be read, and any reload ends the older clients.
