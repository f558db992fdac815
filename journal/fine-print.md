# The fine print

The manual gives each rule, its limit and a remedy. These are the rare branches and the constants behind them, as they stood when [the manual was rebuilt](manual.md#the-second-cut).
They are not kept up to date: the code, `pgcarpool explain` and `pgcarpool check` have the present answer.

## Writes that pass through

### What passes through

| Cause | Remedy |
|---|---|
| An explicit transaction, or a read under the same Sync or in the same query | Send the writes by themselves, in autocommit |
| A `WITH` or query that is no look-up | Send known values |
| A rule on the table or on a partition; some triggers and functions | Use a default or a generated column |
| A view, a foreign or temporary table, a TimescaleDB hypertable | Insert into an ordinary or partitioned table |
| Any function that is not listed above, or a subquery, in the table's defaults, checks, indexes, policies, domains or casts | Compute the value in the application |
| Other syntax in those, or in the partition keys above or below the table, such as `XMLELEMENT`, or `JSON_VALUE` that returns a time | The same |
| A domain whose check calls a SQL function, or an `IMMUTABLE` one on constants; PostGIS's `ST_Transform` | Write the expression out, or transform the value beforehand |
| A function that the planner may run in an index, check, partition key or statistics of a foreign key's parent, or in the table's own statistics, does more than compute | Let it only compute |
| A type, index or C function of another extension, such as PostGIS, which could send a notice | Name it in `quiet-extensions` if merged rows may miss its notices |
| An implicit cast of the database's own, other than to text, may apply to a value in `SET`, `WHERE` or a branch | Write the cast out |
| `ON CONFLICT DO SELECT` | Use `DO NOTHING` or `DO UPDATE` |
| A server after PostgreSQL 19, or a fork whose catalogs have more columns | Upgrade pgcarpool |
| The transaction would show: its ID is stored or returned (`xmin`, `pg_current_xact_id()`), a check or policy reads the clock, or the role may not insert into a column that defaults to `now()` | Remove that, or name the table in `share-transaction` if its rows may share an ID and a time |
| `current_setting` of a built-in setting | Send the value as a parameter |
| A function of your own that is called `now`, `transaction_timestamp`, `statement_timestamp` or `nextval` | Give it another name |
| A value in `SET` for an array whose elements have a length, such as `varchar(2)[]` | Assign its `EXCLUDED` value |
| The statement draws from a sequence that an earlier column draws from too | Leave both to their defaults |
| A cast to a time, of what may be a computed or stored text. That could be the word `now` | Send the time as a parameter, or use `to_timestamp` |
| A deferrable unique key | Make it `NOT DEFERRABLE` |
| A function may raise a notice, and `log_parameter_max_length_on_error` is set | Set it to 0 |
| `DO UPDATE` on a key that depends on `now()`, of a column to which a foreign key points, or on a table with a deferred or self-referencing foreign key | Use a plain insert or `DO NOTHING` |
| A `CASE` or `COALESCE` that mixes a column with parameters, starts with a parameter and is then computed on: `COALESCE($1, t.n) * 2` | Move the computation into its branches |
| A sequence of under a million values that the role may not read | Grant `USAGE` on it |
| An index, exclusion constraint or partition key whose operators or operator class are not built in or written in C | Use an index on an expression |
| Composite and `xml` values, a literal for a restricted `interval`, anything to do with `tsquery` | Send another type |
| `SERIALIZABLE` by default; `array_nulls` off; `transform_null_equals` on; an encoding such as SJIS; over 4 KiB of built-in settings, or 8 KiB of custom ones that the insert may read | Change the setting for the clients that insert |
| A session that has temporary objects or holds an advisory lock | Insert on another connection |

### Units

Up to 16 rows in one `VALUES`, and up to 8 statements under one Sync or in one query, merge as one *unit*. That is what pgx's `Batch`, JDBC's `executeBatch`,
`executemany` and most ORMs' bulk inserts send in autocommit. As directly, a unit is stored whole or not at all, has one `now()`, and gets its IDs in order.
If one row may be bad, the whole request runs alone, so its error is exact.

Each row must merge by itself. These pass through too:

- over 32 KiB; a Flush, Close or named portal between the statements; a parameter that two rows use;
- a look-up or notification beside a row of another statement; `statement_timestamp()` behind the first statement;
- an update or upsert that notifies, or writes a rounded or shared time; a conflict clause that depends on a time with microseconds in a key or on a shared one, or at `REPEATABLE READ`;
- several rows in one `VALUES`, if values are looked up, two columns draw from sequences, a trigger fires for each statement or has `REFERENCING`, or a function writes, draws, notifies or raises a notice;
- several rows with `DO UPDATE`, unless their key is of integers, UUIDs, plain text, `bytea`, dates or timestamps, is not in `SET`, and the encoding is UTF8.

Units share a commit only with other units. `pgcarpool_inserts_total` counts a unit once, and `SHOW SHAPES` each of its rows. Give `explain` its statements with semicolons between them.
If a unit is cancelled, refused or uncertain, its first statement gets the error, which holds for all.

### Look-ups

At `READ COMMITTED`, a row may take values from one row of another table:

`WHERE` is an `AND` that sets each column of a unique key equal to a value of its type. It may also compare columns with values, or test them for
`NULL`. A subquery selects one column, and a query of `WITH` any list of them. Those are then used by their bare names, without a further test.
There is no other join or `FOR UPDATE`, and neither the statement nor its triggers write that table.
Such rows share a commit only with those of like statements.

### Rows that run alone

A row of a statement that merges is sometimes *replayed*: it runs by itself, as its client wrote it. That happens when:

- it may be bad. Its client then gets whatever the server says, so errors are exact in every field;
- it waits for another transaction's lock. Rows that do not need that lock go on;
- it is too large, or has an unusual value, such as the word `now` for a time;
- the server computes or finds `RETURNING` values of over 64 KB in all for it, or its statement has lately raised as much in notices;
- its statement has lately returned 256 KB in one unit, or 64 KB while 4 to 8 MB of its own results waited for their clients, or its batch gets over 4 MB of results and notices;
- its sequence has few values left, so that none is wasted, or is new or restarted and the role may not `SELECT` from it;
- its functions have outlasted its client's `statement_timeout` in a batch;
- its table has just changed, or a reload has just changed its zone or styles.

## Who shares a commit, and what folds

### Who shares a commit

Rows share a commit if their clients have the same database, role and settings. They may be for different tables. Such a *batch* has at most 2,048 rows.

| These make no difference | Unless |
|---|---|
| Literals or parameters, text or binary, and where a row has `NULL` or `DEFAULT` | |
| `application_name` and timeouts | |
| `TimeZone`, `IntervalStyle` and `DateStyle` | The write runs a function of yours, or the `DateStyle` is not ISO. A busy upsert that computes with them, or folds hot keys, has a queue for each |
| A positive `extra_float_digits`, and `client_min_messages = warning` | The write runs a function of yours, reads settings or may send a notice |
| Custom settings, such as `app.tenant` | The insert could read them: it or the table calls `current_setting`, or uses a function or type that is not built in |
| `search_path` | The same; or another schema has a function or operator with a name that the statement uses. A table with namesakes must be in the path's first schema |

If clients have so many different settings that most rows are alone in their batches, merging is slower than passing through. Name such tables in `no-merge`.

### Hot keys

A batch holds its rows' locks until it commits, so a node sends the batches for one busy key one at a time.
Several upserts for that key in a batch are cheapest if they *fold* into one update. Each client still gets its own count. They fold if:

- each item of `SET` adds to an integer column or subtracts from it, as in `hits = t.hits + 1` or `n = t.n + EXCLUDED.n`. An item may also overwrite an integer, float, boolean, UUID, date or timestamp
  with a parameter, its `EXCLUDED` value or `now()`;
- no check, key, foreign key, generated column or index expression reads those columns;
- there is no `WHERE`, and `RETURNING` has only counters and columns that `SET` leaves alone;
- the table has no row security, triggers or functions of your own, and `wal_level` is not `logical`;
- if there are partitions, the statement names the whole table, none has a constraint of its own, and no index has an expression or condition.

## Times

### Rounded times

The rows of a batch are only microseconds apart, so a rounded time would not tell them apart. A time counts as rounded unless it goes from `now()` or `clock_timestamp()` straight
into a timestamp with microseconds. One that a trigger or a generated column stores always does, and so does `clock_timestamp()` in `SET`.

If an update or upsert writes such a time, two writes of one row get a commit each. The statement passes through if two spellings of its conflict key may be equal, as under `lower()`.

### The time of arrival

A row's `now()` is usually that of its batch, so that a reader which polls by time misses none. Where the time may decide a conflict, it is that at which the row reached the node, however long it then waits:

- a unique key or an exclusion constraint has a column that takes a rounded time, is generated or may be changed by a trigger, and none that is a whole new ID or a time with microseconds;
- an update or upsert tests or computes with the time or a stored one, as in `WHERE state.at < EXCLUDED.at`;
- the row stores its time in a column that such a statement has read on this node.

After a long wait such rows appear with an old time, as they do directly behind a lock. A key's column such as `timestamp(3) DEFAULT clock_timestamp()` gets that time too. Their batches take one more round trip.

### Writes that are refused for being late

A node cannot set back the time of a transaction, of a statement that passes through, or of `clock_timestamp()` in a trigger or expression. If it has held such a write, as in a pause or while all backends were busy, it refuses it with 40001 before it runs. Retry the transaction.
This concerns only writes that could otherwise be lost in silence:

- an insert that may be skipped, as by `ON CONFLICT`, under a key with a time that is rounded to less than a minute, unless it adds to a counter;
- an update or upsert that stores its time only if that is later than the stored one.

Such writes count inside functions, triggers, views, `EXECUTE` and `MERGE` too. There the node goes by names, and in doubt refuses.
Code that it cannot read, as in PL/Python, counts if the database has a unique key with a time and no ID, or if the code's text has such an update.

| The write, or its `BEGIN`, has waited | It is refused |
|---|---|
| For `max-hold` (1 s) | Always |
| Over 10 ms in a `PAUSE`, or in a stall: no backend came free for twice as long as is usual | Always |
| Over 10 ms in a queue that moves | If a rival has overtaken it, or came well before it and has only just started. A rival has the same rest of the key, or, where the node cannot tell that, the same statement |

A plain insert is never refused, and gets 23505 if it meets another.

A write that is not refused is as late as on a server whose cores are busy, where direct clients meet under such a key too. 
So keep the microseconds in a key, and send a guard's time as a parameter.

## Functions

### What passes through

| The function | Remedy |
|---|---|
| Reads `now()` in any spelling, or the transaction's ID; so does a default of a table that it writes | Use `clock_timestamp()`, or `share-transaction` |
| Makes a time of a text, by a cast or an assignment. The text could be `now` | Use `to_timestamp`, or `share-transaction` |
| Updates, has `ON CONFLICT` or inserts under a key with a time, and also sees `clock_timestamp()` or a column that gets the time. Rows of a batch would often round to the same. A shared time counts only for `ON CONFLICT`, or an `UPDATE` with a further test | Use only the column's day or hour, as in `date_trunc('hour', NEW.at)` |
| Deletes, or reads or updates other than by a key; reads a table that it writes | Do that in the application |
| Has `EXECUTE`, an `EXCEPTION` clause, a cursor, `SET`, a temporary table, an advisory lock, `FOR UPDATE` or its like, `lastval()` or `currval()` | Take that out |
| Reads a built-in setting, or has a `SET` clause for another than `search_path` | The same |
| Has a variable whose type is not built in, such as `orders%ROWTYPE` | Declare it as `record` |
| Reaches a domain or an index that calls a SQL function, or a projection of PostGIS | Write the expression out there |
| Draws from a sequence with a `CACHE` | Give it `CACHE 1` |
| Draws from several sequences in one statement, loop or inner function, or goes back to an earlier one | Give each its own statements, one sequence after the other |
| Is a constraint trigger, or assigns to the key of an upsert | Make it an ordinary trigger; send the key |
| Is in SQL, or has only constant arguments, and an index or the partition key calls it. A backend keeps its body or result there, also once it is replaced | Write it in PL/pgSQL |
| Is in another language | Write it in PL/pgSQL |
| Runs for a session that has a `plpgsql.*` setting | Make that a default of the role or database |

Functions that pass through mostly share their plans.

A statement whose rows take the server more than 1 ms each, a 25th of `slow-flush`, passes through for a while, since they would wait for each other.

### Notifications

A transaction sends equal notifications only once. So a payload must differ from every other row's. It must have one of these:

- The row's whole unique key, whose columns are integers, UUIDs or text and `NOT NULL`. The key comes from `NEW` in an `AFTER` trigger
  for each row, or from `INSERT .. RETURNING key INTO variable`.
- `gen_random_uuid()`.

That may be joined to constants with `||`, be a member of `json_build_object`, or be part of `row_to_json(NEW)` or `to_jsonb(NEW)`. Payloads of
different kinds need different constant channels. `NOTIFY` and constant payloads pass through, and so does a client that has used `LISTEN`.

Such rows share a commit only with those of like statements, since the server holds one lock for all notifying commits.

## Sessions

### What needs no backend

Outside a transaction, a node answers these itself:

- a login, an empty query and `SELECT 1`. While no primary answers, they wait or fail like any other;
- `LISTEN` and `UNLISTEN` of an ASCII name under 63 bytes, `DEALLOCATE` and the protocol's Close;
- a pool's reset, such as `RESET ALL`, `DISCARD ALL` or `SELECT pg_advisory_unlock_all()`, when there is nothing to undo. The right to that function is checked only if the call comes alone;
- most `BEGIN`s, and the one that `COMMIT AND CHAIN` implies. One reaches the server with the transaction's first statement, or after 100 ms, and `now()` is that moment. Until then, savepoints in psycopg's or Django's spelling need none either.

### What follows the client

| State | Notes |
|---|---|
| Settings: startup parameters, `SET`, `set_config`, `SET ROLE`, custom settings | Rollbacks and savepoints count. `RESET` returns to the startup value. A role stays the same if it is renamed. A reload of the server's configuration is reported with the next statement |
| Libraries, such as PL/pgSQL or pgvector, once it has used a function, type or foreign table of theirs | So their settings exist. They may without that too, as if preloaded |
| Prepared statements, of the protocol or of `PREPARE` | A backend keeps up to `max-backend-statements` copies, which clients share. After DDL that changes the result, they fail with 0A000, as on one backend |
| `lastval()`, `currval()` | They give the client's own value, with a few limits |
| `LISTEN` | A role's listeners share one backend. Each of a listener's requests, but for a merged write, first waits for it, so listen on a connection of its own. A client may have 10,000 channels. What waits for a slow listener goes to unnamed files in the state folder, up to 8 GiB or half of its free space, and then to 256 MiB of memory. Past that, the one that is furthest behind loses its notifications. What comes within a request that adds a channel has a file of its own, with the same bound on disk and 32 MiB of memory. If notifications are lost, the session ends with an error that says so |

Backends log in with their clients' startup parameters and `options`, apart from `application_name`, so that `RESET` returns to them.
When the sets of parameters are short of backends, the node *lends* a client another, and gives that its zone, styles, path, timeouts and custom settings.
That costs a round trip for each statement. A transaction that starts with a reset, with unproved code, with a deferred trigger, a pin or a read of `pg_settings` still gets a backend of its own kind.
If such a statement comes later in a lent transaction, it gets 40001, and the node lends to no further transaction of that role. A plain `RESET` works there.
Once a client's query or function resets `application_name`, its name counts as a parameter too.

### Unproved code

These make their client an owner:

- `EXECUTE` in a function, of a text that comes from a table or is otherwise not known. Texts built from known parts are proved.
- A function in a language other than SQL and PL/pgSQL, and a volatile C function or a C trigger from a library that the proxy does not know, or that runs SQL: PostGIS's topology and map algebra, and TimescaleDB and Citus apart from their triggers.
- A name beyond ASCII in a statement, or of a setting, unless both encodings are UTF8. In a function, only one with such a capital or over 63 bytes of UTF-8, unless the database is in UTF8; in SQL_ASCII, any.
- A setting with a computed name, a real number that is computed or has more than six digits, and a setting that the login may not read.
- `setseed`, `LOAD`, `dblink_connect`, `pg_backup_start`, a replication origin or slot.
- Defining code where the proxy could not prove it afterwards: any that is not plain beside temporary objects, or unproved code in a transaction that may run it and also drops, alters, replaces or rolls back.
- Any statement that names something, if the role may not read the catalog.

An owner keeps all of its state, apart from the names of computed settings after `DISCARD ALL`. But it takes one of the capped pins, and its inserts do not merge. The log, `SHOW PINS` and
`pgcarpool_session_owners_total` name the object that could not be proved. If many clients run it, use one of two settings. Both reload.

| Setting | Use it if | Risk |
|---|---|---|
| `plain-functions` | You know that a function leaves nothing in the session, and uses `pg_backend_pid()` only to log it | What it does leave can reach other clients, but for sequence values and a lower `synchronous_commit` |
| `unproved-code=share` | You cannot list the functions, or the catalog is closed | After each such transaction the proxy reads back all that the server can list, which takes a few milliseconds, and resets the backend. The client loses the rest: a custom setting that no definition names, one that it may not read, the seed, and a library's state. A function can `EXECUTE` its statements only if it has used `PREPARE`, or has at most 16 and an open catalog. A backup, an origin, a library's state and the name of a custom setting can reach the next client of the same login |

`pgcarpool check` lists such code before any client runs it, with one line for each extension that has some. It takes a function's arguments as unknown, so it may list one whose calls are proved.

A name counts with all its namesakes: an unproved `other.lower(int)` makes an owner of whoever calls `lower` without a schema. Only for a name in more than
eight schemas does the search path decide. A C function that is neither volatile nor a trigger is taken at its word, as it is by the planner. On a PostgreSQL outside 15 to 19, no query is proved.

### Dynamic SQL

The proxy follows the text of an `EXECUTE` through variables, branches, loops, `||`, `format`, `concat`, `string_agg` and `array_to_string`.

| Part | Is proved |
|---|---|
| A constant, a `TG_` value, or an argument that the client gives as a literal or parameter | Anywhere |
| `%L`, `quote_literal`, `quote_nullable` | As a value, outside other quotes |
| `%I`, `quote_ident`, `regclass` | As a table, type, column or role; not as a function, command or setting |
| A number, an integer column of the trigger's own table, `md5`, `to_char` with a constant format | Alone, inside a name or inside quotes; not right behind `-` |
| A date, time or UUID | Inside quotes |

A quoted name that is not known stands for every table that fits. So `format('INSERT INTO %I ..', t)` is unproved if any table in the database has an unproved
insert trigger, and with thousands of tables it is slow to verify. Write the schema, as in `queues.%I`, or a suffix, as in `t || '_history'`.

### Function plans

Clients with the same role and settings share prepared statements, and the plans of functions and triggers. Each still gets what a new session would.
Most simple statements, and triggers that only set a `timestamptz` to `now()`, cost nothing for that. Any other is followed by a small query of the node's, under a savepoint in a transaction block.
If that finds new DDL, the statement is rolled back and sent again. The server then logs "pgcarpool sends a statement again", and a sequence may get a gap.
A write that has already returned over 1 MB gets 40001 instead.

These are planned again for each client, which can halve the rate of a short call:

- a statement or call that is not the last before its Sync, or runs above `READ COMMITTED`, unless it is a simple one;
- a function in a simple query, one that writes inside a transaction block or raises notices, and a deferred trigger;
- a text that reaches a domain, or has `COLLATE`, a text search configuration or a cast such as `::regrole`;
- all of a client that is pinned, has had a temporary table, or names `pg_catalog` in its path.

Like an old direct session, a client may miss a new table earlier in its `search_path` by a plan that it has made itself, for up to a minute or until its `DISCARD PLANS`.
Also like one, it may hear of a function, type or the like that is made during its transaction only at its next new lock.

### What pins a backend

| State | Pinned until |
|---|---|
| Temporary objects, but for `ON COMMIT DROP` | the last is dropped |
| Session advisory locks | the last is released |
| Cursors `WITH HOLD` | the last is closed |
| Prepared statements with a typed `'now'`, as in `'now'::timestamptz`; write `now()` instead. So do those in which the server reads an untyped `'now'`, `'today'` or the like as a time, while under a quarter of the pins are taken | the last is deallocated |
| A setting that needs a granted right, or names a tablespace, access method or text search configuration that could be dropped, while under a quarter of the pins are taken | it is reset |
| A value drawn from a sequence that DDL has locked since, even past the cap | that lock has gone |
| A setting that the login may not make, as one made by a `SECURITY DEFINER` function | it is reset |
| On PostgreSQL 19, a listener's transaction that may have notified, and that ends while the server lets nobody notify for 200 ms. If it gets no pin in 5 s, its answer waits until the server does | a later transaction ends without that wait |
| `LISTEN`, if the role or database has a `CONNECTION LIMIT` of 1; or `LISTEN` in a transaction or beside a pin, if the login's clients fit a larger limit and hold all of it | it has no channel left |
| A login of a role in `own-backend` | the client leaves |
| A statement that may call `pg_backend_pid()` | the client leaves |
| Unproved code | `DISCARD ALL` |

A pinned client's statements all run on its backend, and its inserts do not merge. So no row is stored after its lock is lost.
`SHOW PINS` in the console gives each pin's reason.

Pins are capped. Past the cap a statement waits for up to `backend-wait`, and is then refused with 53300 before it
runs, even if backends are idle: a known issue. If the need shows only afterwards, the statement is answered and the session ends. For a setting that the login may not make, the session
goes on as with one that has become invalid.

### What costs a new connection

Some things cannot be cleared from a backend, so a node closes one that would pass them on:

- A backend that has had temporary objects, when a client gets it that has made none.
- One that has run a function with a variable whose type's name is in several schemas, or whose collation is not built in. Name such types with their schema.
  So is one on which a temporary table has the name of such a type, or a computed one. If that is made too late for a new backend, and another client has run the function there, the call is refused with 0A000.
- One that has used a domain's check, an index or a partition key with a SQL function, once that changes.
  A domain's or an index's function may depend on the path or how times are read. Then the backend serves only clients with the same settings, and is closed around a transaction that changes those or its role.
  If that change is not the transaction's first statement, and another client has used the function there, the statement that reaches it is refused with 0A000.
- One that has used a domain under a role that may execute its function, when a role gets it that may not. Grant that function to all roles of a login that read the domain's tables.
  A role that is taken too late for a new backend gets 42501 at the statement that reaches the domain, even if that only reads. The schema of a variable's type counts likewise.
- One that has used a projection of PostGIS, once `spatial_ref_sys` changes. A statement that may have met another client's old row gets 40001 before it commits. That check costs it a few milliseconds.
  If the table has row security, another owner than the extension, or is closed to some role, a client that projects is pinned.
- One on which a client sets `plpgsql.variable_conflict` or `plpgsql.print_strict_params`. Make them a default of the role or the database instead.
  If such a `SET` is not its transaction's first statement, a function that the backend has compiled for another client is refused with 0A000.

The *name* of a custom setting stays too, and reads as `''` instead of NULL. So a backend that has had one serves only clients that have it, unless the server refuses new connections.
To spare new ones, start the transaction with that `SET`, or with a `SELECT` or function that only calls `set_config` on constants and parameters. A `SET LOCAL ROLE` or a Parse may come first.

`pgcarpool_backends_spoiled_total` counts these backends by reason. That exception and the refusals are known issues.

### Process IDs

`pg_backend_pid()` gives the ID of a backend that is the client's alone, so it is safe as a key and as the target of a signal.
A statement that may call it, also through a default, view, policy, function or trigger, pins its client for good before it runs.
Past the cap it gets 53300. Such a client does not merge, and a restart of the server ends it, as it would directly.

| If | Then |
|---|---|
| A query stores nothing, and only compares the ID with `=` or `<>` while it reads `pg_stat_activity` or `pg_locks` | It takes no pin, unless the call is in a view |
| You only log the ID, as in an audit column, or your library asks for it at each login | Set `plain-functions=pg_backend_pid`, or name the function that calls it. Nobody is pinned, and the ID may name another client once its transaction has ended |
| You take an ID from `pg_stat_activity` or `pg_locks` | It names its client only until that transaction ends, unless the client is pinned |
| A definition has gained the call since the node last read it | The first such statement is pinned after it has run. Past the cap its session then ends with 53300 |
| Unproved code calls it | The ID holds until `DISCARD ALL`, and then names nobody. With `unproved-code=share` it holds only for that transaction |

The ID that a client gets at login is the node's own, and differs from its backend's, unless it has its own backend.

### Durable commits

Every commit waits for the disk and any synchronous standby, whatever `synchronous_commit` says. Backends log in with `on`, or with
`remote_apply` if that is the default, so `SHOW` gives that in place of a lower default of the server, the database or the role.
A value that the client gives is kept.

Some commits are followed by a *barrier*: a durable commit on the node's own connection, which changes nothing and serves all who wait.
`pgcarpool_barriers_total` counts them. So some statements wait for an absent standby that directly would not. For reads, that is a known issue.

| A barrier follows | While a synchronous standby is away |
|---|---|
| An insert that may have skipped a row, by `DO NOTHING`, `DO SELECT` or `MERGE`; an `UPDATE` or `DELETE` in autocommit that finds none, unless it can never merge, or its client is pinned | It waits, until the row that it met is durable too |
| A write whose row triggers have such an insert | It waits, unless it has changed no row and nothing has committed meanwhile |
| Code that the node cannot read, which may hide such an insert. Every query counts as such if its client has temporary objects, and has run such code or defined a view, trigger or the like | It waits, unless it has locked no table for writing and its commit is a message of its own, or ends a lone `SELECT` or a query from `BEGIN` to `COMMIT` |
| A read under a lower `synchronous_commit` | It waits only in another query of several statements, if some transaction has committed meanwhile |
| A write under a lower `synchronous_commit` or `client_min_messages = error`, or that may set one of those; code that is not proved; a commit in the middle of a request | It waits only if some transaction has committed meanwhile |

Give the proxy's own role `pg_read_all_stats`. Without it, any replication connection looks like the standby, and the node notices that this is away only when a barrier has waited for a second.

Under `remote_apply`, or after code that may set it, a barrier waits for the standby's replay, and other clients' barriers wait behind it.
Set that level by `SET` or as a default. If unproved code sets it, then in that transaction, as directly, a skipped row may not wait for replay,
nor a commit that someone else cancels while warnings are hidden.

## Sequences and prepared statements

### Sequences

Each 55000 below is a known issue: directly the call gives the value. `RETURNING` avoids them all.

- Inside a function, trigger or default, `lastval()` and `currval()` know only the current transaction's draws, and otherwise
  fail with 55000. Pass the value as an argument, or pin the connection before it draws, as by an advisory lock.
- Code that the node cannot read could have run `DISCARD SEQUENCES`. Behind it, both fail with 55000 for a value from an earlier transaction.
  The calls in a write whose trigger has such code still get theirs. Behind a closed catalog all code is unreadable, but for a query of only such calls.
- Both fail in the calls past the first 4,096 of one query. That limit is lower for `currval()` of a computed name, on a connection that has drawn from hundreds of sequences.
  For the owner of a backend, such a call knows only 64 of the sequences that it drew from before. For any pinned client, that goes for those with a `CACHE`.
- A value that cannot be read back is forgotten, and asking for it fails with 55000. That can follow a lost backend, a merged insert under a role
  with no right to the sequence, or a draw by dynamic SQL in a database of over 64 sequences or from one that DDL then locks.
- A call for an earlier transaction's value may fail with 55000 if its own statement has `setval` or `pg_sequences`, or makes a sequence. So it may if its
  query has its `PREPARE`, or a `SET TRANSACTION` or `LOCK` behind other work. Send those separately.
  With `track_counts` off, it may fail in any transaction that could draw.
- `EXPLAIN ANALYZE` and `EXPLAIN EXECUTE` show such a call as the node has rewritten it.
- A sequence with `CACHE` above 1 loses the rest of its cache with each transaction that draws from it. Make it `bigint`.

### Prepared statements and portals

Most of these are known issues.

A statement is parsed again on each backend. Where the new copy could mean something else, the statement fails with 0A000 before it runs.
Prepare it again. Drivers that do so after "cached plan must not change result type" do so here too.

| The statement | Avoid it by |
|---|---|
| Names a permanent table or type that a temporary one has hidden since its last use, and the client had a temporary object before | Giving temporary tables names of their own |
| Is executed in a query that may do so unseen, as by a view, a rename or dynamic SQL, and the client had a temporary object before | Sending the `EXECUTE` separately |
| Has a day such as `'today'`, that day is over, and it got no pin or is unnamed | `current_date`, or a parameter |
| Writes, has `'now'`, and got no pin or is unnamed. A first use within 5 s of the Parse runs, with its own time | `now()`, or a parameter |
| Follows a write with `RETURNING` that its row limit has suspended, under the same Sync | No limit, or a Sync behind the write |

The server too analyses a statement anew whenever its plan ends, as after `ANALYZE` or another session's `CREATE SCHEMA`. These come sooner than directly:

- A query that got no pin reads an untyped `'now'` again, and a function reads its literal times again once its caller changes the zone.
- A statement fails once a type or an enum label that it names is renamed, or under a later role that may not use its schema. Prepare it again.
- In a `READ COMMITTED` block, a Describe takes the snapshot, so a later `SET TRANSACTION` fails. At a higher level it takes neither the snapshot nor a lock.

Other literals keep the time zone and `DateStyle` of their Parse until a node sees that the plan would have ended. Once those settings differ, each use of a statement with a literal time costs a look at the catalog.

Also:

- `pg_prepared_statements` lacks a final semicolon, and counts the plans of one backend.
- From its sixth use the server may give a prepared statement a generic plan. Through a node that may come sooner or later, merged or not. Until then, a value that
  does not fit its column or its arithmetic fails the Bind. Afterwards it fails the Execute, and only if a row needs it. Set `plan_cache_mode` to have one or the other.
- `SELECT * FROM f()` keeps its columns when the row type gains or renames one, but then runs more slowly and does not merge until it is prepared again.
  It fails with 0A000 if it has `DISTINCT`, a set operation, a natural join, a view, an order by number or that column's name.
- `EXECUTE` fails with 0A000 for a command such as `COMMIT`. Under another encoding than its `PREPARE`, its table must be made by an earlier query.
- A query of `pg_prepared_statements` that uses only `name` is always answered. Any other, or one in a function or view, waits for the statements' tables,
  and fails with 0A000 while a statement no longer parses. Deallocate that one.
- The 0A000 for a changed result is in English, and names no line of the server's source.
- After Parse and Flush, a client keeps its backend and its locks until another needs one. After that, or for an insert, DDL may come
  before the Bind and fail it with 0A000. A new column does not fail an insert that ends in `RETURNING *`, which returns the columns that were described.
- An unnamed statement of over 256 KiB that has run once goes to the node's folder, encrypted, when other clients have left 32 MiB of newer ones. It is forgotten if that disk is short of room, or takes over 2 s to answer.

## Refusals

A refused request has not run, and is safe to send again. Drivers expect that a query may fail, but not that a valid `SET` may. So a node ends the session
where the client could go on as if its request had worked:

| The request has | The client gets |
|---|---|
| Only inserts, `BEGIN`, `COMMIT`, `ROLLBACK`, and queries, writes, `EXECUTE` or `COPY` that are proved to leave nothing in the session | ERROR |
| A `SET`, `RESET`, `DEALLOCATE` or other `EXECUTE`, or a statement that psycopg prepares in a pipeline | FATAL, and the close. Nothing behind it has run either |
| Anything else; any of those if the client has cancelled it; psycopg's statement after a timeout | ERROR if the client has sent nothing behind it, and else FATAL |
| Only a pool's reset, such as `RESET ALL` or `DISCARD ALL` | Success, since the pool sends that within a call which has had its outcome. Its next request gets the FATAL |

Inside a transaction, or with a `BEGIN`, any refusal is an ERROR, and the transaction has failed: send `ROLLBACK`. Where the table says FATAL, a `COMMIT`
gets 25P02 and ends the session. A `SAVEPOINT` with a quoted name, as psycopg sends it, mostly needs no backend. If it is refused, it gets FATAL at once.

If the part of a request that calls for the FATAL comes only after its ERROR, the next request gets the FATAL. So does a simple query that follows a refused message with no Sync, as pg8000 sends it.
postgres.js 3 cannot take an error for the query with which it ends each login. If that is refused or loses its backend, it gets a close, connects again, and so waits for a backend.

## Backends and the primary

### Who gets one

Some backends are kept for each use, so that no lock and no crowd can take them all. With a budget of 24:

| Use | `class` in the console and metrics | Kept for it | At most |
|---|---|---|---|
| Clients' statements and transactions | `session` | | 18, with the next three rows. One less for each other login that has clients, down to 10 |
| Pinned clients and shared listeners | `session`, `listen` | | 14, or 16 if each login has only one |
| Rows that wait for a lock | `waiter` | | 12, and 9 for one table |
| Other rows that run alone, such as very large ones | `replay` | | 6 for one table, and up to 14 if they take over a second |
| The first statement of a role or database that has no backend | `session` | 2 | |
| Merged writes | `flush` | 2 | 16 |
| Making commits durable | `barrier` | 1 | 1 |
| Checks of logins and of the primary | `lookup` | 1 | 3 |

So with a budget of 6 or more, **a blocked role or database does not stop the others,** nor logins or the console. Several do not stop a login that was connected before they filled the budget, while such logins number at most half of the backends for statements. To leave the others more, set
`max-database-backends` or `max-role-backends`. Pins may take three quarters of either, and rows that wait for a lock all but one of what pins and open transactions leave.

The login with the fewest backends is served first. A statement waits for up to `backend-wait`, and then gets error 53300, or 57P03 if the node is paused or has no primary.
From a budget of 6, libpq's `PQprepare` does not wait for its role's open transactions: it may borrow a spare backend, unless it needs a lock or has an array or a clock word as a literal. From 8 to 35, one of the backends for statements is also kept for it once a client has used it.
A transaction that needs a pin halfway through may be refused sooner, if many such hold up other clients.

| If | Then | Do this |
|---|---|---|
| More logins are busy than there are backends | They take turns, and each turn costs the server a new connection. From 16 backends, the plain inserts of a login with under four clients then pass through | Allow two or three backends for each busy login |
| The server reaches `max_connections` | The node works with the backends that it has. New clients may get 53300, as direct ones do | Raise `max_connections`, or move direct clients behind the nodes |
| A role or database has a `CONNECTION LIMIT` | Its clients share the backends that it gets | Allow at least three for each node |
| A database's catalog is locked | Its new backends wait. If it is the one in `upstream`, the node is unready | Name a quiet database there |
| The server allows prepared transactions | From a budget of 6, one backend is kept to finish them. It may go past `max-role-backends` and `max-database-backends` | Allow one more |
| A node has more pins than its share allows, since others have joined | It keeps them and a few backends more, and grants no further pin | Raise `max_connections` |
| A reload would lower a limit so far that pins leave others no backend, replication has over a quarter, or an upgraded node's processes have under four each | The reload fails, and names the least value | End some of the clients in `SHOW PINS`, or lower the limit in steps |
| Commits wait for a standby that is away | Their backends stay taken, even if their clients leave | Bring the standby back |

A spare backend is closed after `backend-idle`, or after 3 s while the node has more than its share of a `CONNECTION LIMIT`. A login with more than eight keeps one for reading the catalog. Three seconds after a login's last client has left, it has none, so `DROP DATABASE` works. A `CREATE DATABASE` from a database's only client closes the idle ones there, so that it can be the template; the URL's can be one only in a pause.
That holds for the URL's database too. While that is being dropped or is absent, the node's own queries and the console's logins use `postgres` or `template1`, so let its role connect there.
Meanwhile other nodes may not count the node, an `auth-query` whose function has gone fails, and no node can start.

### Finding the primary

A promotion leaves no trace on the old primary, so only the other hosts can show that a server has not been replaced. A node asks them all whenever it starts, or
its primary restarts or fails. It takes a server only if **no other host takes writes, no standby is ahead of it,** and one of these holds:

| Evidence | So this needs nobody |
|---|---|
| Every other host has answered | Any start or restart while all hosts are up. So one host in `upstream` is enough by itself |
| The node has watched it follow the primary and be promoted to the next timeline, and it has the commits that the node has seen | A failover or switchover |
| Another node uses it, and has the same user and hosts in `upstream` | A node that starts while a host is down, or beside an old primary |
| `upstream-fenced` is set | A start, restart or failover while a host is down |

The node then stays until that server stops or fails. It logs in at the other hosts every 2 s, and **if one of them takes writes too, it stops,** unless that is an old primary or of another cluster.

So no node confirms a row on the wrong server, even if an old primary comes back, or nodes are paused, cut off or restarted, provided that:

- a standby that is to take over is promoted only once the old primary is fenced;
- no test looks like a failover. It does if a listed standby is promoted within 10 s before the primary stops, in a `PAUSE`, while a node reaches it and not the primary, or while the primary needs it to commit;
- the last primary stays listed until it has a successor. A standby shows that it has followed a new primary only minutes later, so an old one could pass;
- a primary that is restored from a backup has not written past its standbys when a node first meets that run of it.

In those cases libpq takes the wrong server too.

Set `upstream-fenced` only if something else, such as Patroni, ensures that an old primary comes back only as a standby. With it, a node that starts takes an old primary that alone answers.

- **List each host.** Of a name with several addresses, only the first that answers is tried, as by libpq. For a shared or mirrored disk, list only the address that moves with it.
- **Take a dead machine off the list,** and reload. So too a host before you promote it for a test, or restore a backup on it.
- **Keep a test's timeline out of the archive.** Otherwise the next failover skips a timeline, so it needs `USE` or `upstream-fenced`, and disconnects all clients.
- **Let the proxy's role log in on the standbys.** One that refuses it, is still recovering or has `hot_standby` off counts as silent.
- **List PostgreSQL itself,** or a plain TCP balancer. A pooler there would hand one client's settings to another, so a node refuses it.
- **A running node never goes back by itself** to a host or timeline that it has left, and changes clusters only within a `PAUSE`.
  Telling clusters apart needs the right to call `pg_control_system()`, which every role has by default.

While it has no primary, `/readyz` fails and logins get 57P03. Idle clients stay connected, and new statements wait for
`backend-wait` or `park-timeout`. `pgcarpool_primary_generation` rises when the node takes a new or restarted primary, and the log names the evidence.

### Which clients stay

No client stays connected across the loss of a commit that it was told of, since the server would give out the same IDs again.
A copy can be ahead of the primary and still lack rows, so a client stays only on evidence. None of it needs special rights.

| The next primary is | Who is disconnected, with 57P01 |
|---|---|
| The same, after a clean shutdown | Nobody |
| A standby that has the whole log, in a `PAUSE` | Nobody |
| A synchronous standby, if those are named, not `*`, and each has a `primary_slot_name`, as under Patroni. If a commit may skip it, the others must be listed and have no more than it | Nobody, but for one that has lost its backend just behind its last result |
| Any other standby that is listed or has a slot | Those answered since the last health check whose commits it has, so usually in the last half second |
| The same after a crash, with such a standby for all commits | Nobody, likewise, if the node has reached the standby in the outage. Without `track_commit_timestamp`, it waits up to 7 s for that to stream again |
| The same after a crash, with `track_commit_timestamp` on | Those answered since the last health check whose commits it has |
| Anything else, such as a lone server after a crash | All who have had an answer from the database, as they would be directly |

Rows in unlogged tables do not count. A client can outlive another's commit that did not wait for the standby.
To recognise a clean restart, nodes leave a number in the scan counts of `pg_shseclabel` and `pg_replication_origin`, which needs `track_counts`.

### Fencing an old primary

A node promotes nothing. Before you promote a standby, or in the same `PAUSE`, do one of these to the old primary:

| Fence | Notes |
|---|---|
| Stop it | The surest way. In a smart shutdown it goes on storing rows, as for direct clients, for up to 2 s after the promotion |
| Have it refuse logins, and end its sessions | It then counts as silent. Statements wait, if the proxy's own login is refused too |
| Set `default_transaction_read_only` in its configuration file | `PAUSE` the nodes first, since clients can override it until a node notices, and in a transaction that is open |

Leave either of the last two in place until that server has been stopped. If the fence comes late, rows can go to the old primary for up to 2 s, until the node notices, and transactions that are open by then can still commit there. It then follows by itself only if the fence comes within 2 s more, or the old primary has lost its synchronous standby.
A node that cannot reach the promoted host notices nothing, as no direct client would. A synchronous standby closes both gaps.

The same setting by `ALTER DATABASE` does not move a node. It stops writes once you also end the sessions; end them again when you lift it.

A role or URL with its own `default_transaction_read_only` hides the server's. If it is the proxy's, the node sees two primaries and stops, so `check` fails it.
If it is a client's, that client gets 57P03 until the node has seen the fence lifted.

## Upgrades and pauses

### Upgrading

Read the changelog, put the new binary at the path by which the node was started, and tell the node. No client sees an error.

The node starts the binary as a further process, with the same arguments. That reads the settings again, so this also applies those that do not reload,
except `listen` and `http`. Once it reaches the database, and that of any new section, it takes all new connections. If it cannot start, `UPGRADE` or the log says why, and nothing changes.
If it dies later, an older process that still has clients takes new ones again. If that one lacks a setting which the upgrade brought, the node ends with status 1 instead.

**Connected clients stay on the old binary until they disconnect,** with all their state. `FINISH UPGRADE` drains those that are left, as SIGTERM would.

An older process uses the primary that the newest has chosen, and reloads after each upgrade and reload. So that no row goes to a server that the node has left, it ends clients with 57P01 in these cases:

| The new settings | It ends |
|---|---|
| Lead a name elsewhere, or drop its section | The clients of that name, at once. `PAUSE` first, or statements under way may be uncertain |
| Change an `upstream` in a way that does not reload | That upstream's clients, by a drain |
| Include one that its version lacks | All its clients, by a drain |

| While there are several processes | |
|---|---|
| The console | Each command acts on all. `SHOW VERSION` lists them, and the other lists gain a column `process` |
| Metrics | The newest process's start from zero. An older one's have the label `process` |
| Signals and exit status | The first process stays for the node's whole life, so systemd and containers see no change. If it is killed, all end |
| `max-clients`, `max-backends`, and the limits of a database or role | They hold for all together, and backends go to where they are wanted. Each process needs 4 of `max-backends`, or the upgrade is refused. Each gets one backend for a database or role, even past its limit |
| Without `max-backends` | Each takes a node's share of the server |
| `message-memory-mb` | Each has its own |
| A process that is stopped, as by SIGSTOP | The node takes no new or restarted primary until it goes on or is killed |

A node can be 16 processes at once. One whose `SHOW HELP` lacks `UPGRADE`, or whose image is replaced, must be restarted: take one node at a time, and wait for
its `/readyz`. Its clients get 57P01 between two statements and connect again; no outcome is uncertain.

### Pausing

After `PAUSE` has returned, no client of the node commits anything until `RESUME`.

| Who | What happens |
|---|---|
| An idle client, pinned or listening or not | It stays, with its state and its locks. Its next statement waits, and is refused after `backend-wait` or `park-timeout`, or by a drain with 57P01 |
| A client that has just sent `COMMIT AND CHAIN` or `COMMIT; BEGIN` | It counts as idle, in a drain too |
| An open statement or transaction | It may go on for `pause-timeout`, 5 s by default. Then its client is disconnected and it rolls back, or is uncertain if it was committing. `PAUSE` warns of how many it has ended |
| A statement whose link to the server has broken | `PAUSE` waits until the server shows that it has ended, or for `session-silence` |
| A statement of a process that was killed, also before a restart of the node | `PAUSE` waits for the server to end it, which takes up to 1.5 s |
| Anybody's statement that has run ever since the node started, or one of its processes was killed | It could be a killed process's, such as a commit that waits for a standby. `PAUSE` fails after `pause-timeout`, and names the server's process. Unless the proxy's role has `pg_read_all_stats`, it also does so for an idle transaction, and a connection that has never rested |

`RESUME` first checks the primary. If that is fenced or down, statements go on waiting until the node has found one.

A statement that waits for an idle client's advisory lock, or for a prepared transaction, cannot end during a pause. So with a
`pause-timeout` of 0, which disconnects nobody, `PAUSE` may never return.

### Moving to another cluster

`pg_upgrade`, a dump and restore, and logical replication each make a new cluster. Only a paused node moves to one, even at the same address.

1. `PAUSE` every node, and bring the new cluster up to date.
2. Put the new host in place of the old one in `upstream`, and `RELOAD`. The nodes move to it and disconnect their clients.
3. `RESUME`. If the roles were made anew, even with the same passwords, a held statement may get 28P01. It has not run.

If `upstream` is a flag or a variable, or the address stays, step 2 is instead:

- Stop the old server, or make it read-only in its configuration file. Refusing logins is not enough, since a node cannot tell that from a passing fault.
- Start the new server, or make it writable, and wait until `pgcarpool_primary_generation` has risen on each node. One that was not paused, or lists a further host that is silent or a standby of the old cluster, asks for you.

A node does not move to a host that took writes beside the primary during the pause, unless the primary is taken out of `upstream`.
So with both hosts listed, keep the new one stopped or read-only until the old one is.
To see that, the proxy's role and URL must have no `default_transaction_read_only` of their own.
Afterwards take the old host out of `upstream`. A running node returns to a cluster that it has left only by `USE`.

## Logins

### What happens by default

| Client | The database asks the proxy for | The client must |
|---|---|---|
| On loopback | nothing (`trust`) | prove the role's password, if a look-up finds one. Otherwise nothing |
| Elsewhere | nothing (`trust`) | prove the role's password. Without a look-up it is refused, as nobody could check one |
| Anywhere | `scram-sha-256` or `md5`, and the proxy has a look-up | use SCRAM, or md5 if the password is stored so |
| Anywhere | the same, with no look-up; or `password`, `ldap`, `pam`, `radius` | send the password itself, over TLS or loopback only |

A client is admitted only if the database has just accepted a login with the same role, database and secret, and nothing that it tests has changed since. So `pg_hba.conf`,
`NOLOGIN`, `VALID UNTIL` and `CONNECT` all apply, and the client gets the server's own errors and warnings.

- **Whatever connects over loopback counts as local,** a tunnel included. So does a client on the node's Unix socket.
  If the database trusts the proxy, such a client can be any role that has no password, and without a look-up any role at all, as it could directly.
  Host rules close that way.
- **Behind a balancer only a host rule waives a password,** on the Unix socket too. The node knows of one if `drain-delay` or `proxy-protocol-from` is set. With the second, the client's own address counts.
  If a balancer on loopback names no address, its client's is 0.0.0.0.
- Loopback clients also need a password if the database may be admitting the proxy for who it is: by a Unix socket, a client certificate or `ident`.
  On PostgreSQL 15, and for replication, only `pg_hba_file_rules()` tells `ident` from `trust`. If the URL's user may not run that, give the node host rules.
- The database sees the proxy's address, and a role's `CONNECTION LIMIT` counts backends, not clients.
- Not supported: GSSAPI, SSPI and OAuth.

### Rights in a hardened database

The proxy's own queries run under the client's role, and under any role that the client takes. PostgreSQL gives everyone the
rights that they need. If you have revoked some from `PUBLIC`, these are the effects:

| Revoked | Effect |
|---|---|
| System views such as `pg_settings`, `pg_locks` and `pg_stat_activity` | None |
| `pg_roles` | With PgBouncer's query, a role without a password needs a `trust` rule. Where the database trusts the proxy, an `auth-query` must test `VALID UNTIL` itself. A login that `CONNECTION LIMIT 0` refuses may cost its role a backend |
| `pg_database`; `EXECUTE` on `pg_stat_get_activity` or the other statistics functions | A node sizes its batches by its own load alone, not by that of all nodes |
| `SELECT` on `pg_db_role_setting`, `pg_depend` or `pg_sequence`; `EXECUTE` on `current_setting`, `set_config`, `pg_show_all_settings`, `pg_get_object_address`, `pg_lock_status`, `pg_cursor`, `pg_prepared_statement`, `pg_listening_channels`, `pg_advisory_unlock_all` or `setseed` | The login is refused with 42501, which names the object. `pgcarpool check` lists such roles in each database that the URL's user may enter. A client that takes such a role later may be pinned, or have its session ended |
| Tables that hold definitions, such as `pg_proc`, `pg_class`, `pg_cast` and `pg_trigger`; `EXECUTE` on `pg_is_other_temp_schema` | That role's inserts may not merge, and its statements are unproved: each client keeps a backend, unless `unproved-code` is `share`. `check` lists such roles |
| Both `pg_logical_emit_message` (or PL/pgSQL) and `lo_create` | Nothing, unless the upstream URL's user lacks them. Then any commit that needs a barrier gets 08007, and `check` warns |
| `USAGE` on PL/pgSQL; `EXECUTE` on the `pg_stat_get_xact_` functions or `pg_stat_force_next_flush` | `lastval()` and `currval()` may fail with 55000 in a later transaction. Without those functions, each transaction costs the server a few milliseconds more |

In the URL's database, the proxy's own role needs these:

| Without | The node |
|---|---|
| `pg_db_role_setting`, `current_setting`, `pg_show_all_settings`, `pg_get_object_address`, `pg_backend_pid`, `pg_has_role`, `pg_conf_load_time`, `pg_is_in_recovery` or `pg_postmaster_start_time` | Stays unready |
| `pg_stat_get_activity` | Has a budget of 24 unless you set one, and takes one terminated backend for all of its role's. It may miss a standby's crash, and cannot tell which is synchronous |
| `pg_control_system`, `pg_control_checkpoint` and the WAL position functions | Without the first, cannot tell one cluster from another. Without the others, cannot tell that a standby is ahead or lacks commits; and a crash or failover outside a `PAUSE` may end all clients |
| `pg_stat_get_numscans`, `pg_try_advisory_lock` or `SELECT` on `pg_shseclabel` and `pg_replication_origin` | Ends its clients at a clean restart, as at a crash |
| `pg_lock_status` or `pg_try_advisory_lock_shared` | Cannot take the primary on another node's word |
| `pg_last_wal_replay_lsn`, unless some client's role has it | Does not notice that a crash has undone DDL |
| `pg_database` | Does not fire login triggers for each client |
| `pg_database`, `pg_roles` or `pg_auth_members` | Opens a backend to check each login |

The proxy also calls ordinary built-in functions, so do not revoke all of `pg_catalog`'s.

### Changes and revocation

| Change | New logins | Connected clients |
|---|---|---|
| New role or database; `CONNECT`; memberships; `SUPERUSER`; `pg_hba.conf` | At once | As after a change of password |
| Password changed or expired, `NOLOGIN` | At once | Go on, on the backends that their login already has. See old passwords |
| `ALTER ROLE` or `ALTER DATABASE .. SET` | At once | Keep the values that they logged in with, also after `RESET`. One that had no default is ended with 57P01 if the server's own value for it changes too, or at any reload if the default also holds for the login in `upstream` |
| `default_transaction_read_only` is turned on that way | At once | Keep the old value, on the backends that they have. If none is left they get FATAL 57P01 |
| It is turned off again | At once | Keep the old value, while their login has a backend from before the change. Then the read-only ones get FATAL 57P01 |
| The right to a default role, or to a startup option, is revoked | At once | Go on, on the backends that they have. One that needs a new backend gets a FATAL error |
| Role renamed | At once | Go on, on the backends that they have. They never reach a new role of the old name |
| Role or database dropped and created again; another cluster takes over; the primary has lost commits | At once | Never reach the new one. They are disconnected when the node meets it |

A new backend cannot be given the old value of a setting that the role may not make. For `session_replication_role` and `lo_compat_privileges`, a connected client that needs one
is ended with 42501. For others it gets the new value, which is a known issue. `GRANT SET` avoids both. It may also read a newly added custom setting as
empty instead of NULL. Clients from before and after a change use separate backends, until the earlier ones have left.

While the database is down, logins fail with 57P03. A console login that worked in the last 15 minutes still works, also after an `UPGRADE`, unless the database has since refused that password to a client or to the node itself.
Any other password gets 57P03 too, since it may be the role's new one. A role with no such login is judged by a listed standby that has all that the node has seen.
If no server answers, the user in `upstream` gets in with the password that the node's settings now give it.
An open console ends at its next command once its login would be refused. After a move to another cluster, one that was used in that pause lasts until `RESUME`.

### Old passwords

Passwords can be rotated while clients are connected, and each client may have a token of its own. The node opens a login's backends with the newest password that the server has accepted.
A client with an older one stays **while its login has a backend from the time when that password worked,** and the node keeps one for it while it has room.
Setting the same SCRAM password again counts as a change.

**To throw out an intruder, change the password and terminate the role's backends,** as you would without the proxy. Terminate all of them in one statement.
That also ends a client that got in while its role had no password. If the change comes up to a minute after the termination, the clients from before are ended when the node notices it.

**A client with an old password must be ready to connect again.** When it can get no backend, it is ended before anything more of it runs, with the server's refusal or 57P01. That happens when:

- the server has restarted, or has ended the login's last backend, or its oldest while all others are under a minute old;
- the password was changed within a minute of a restart, or of the end of all its backends;
- the node had to close the login's last backend, as it may after DDL;
- `max-backends` is too small for each login to keep one;
- no client has brought a current password, and the login's backends are all pinned, or it has startup options that none has and that cannot be lent.

## How a flush works

### When a batch leaves

There is no fixed window. Under a light load a row leaves at once. Under a heavy one it may wait for others: the longer, the more backends
all flushes together keep busy, the more of that is their fixed cost, and the longer requests wait for a core. It waits for 10 ms at most, or 24 ms on a crowded server, and only if company is likely. The rows of a queue that has hardly any part in that load never wait.

Small batches pay for a commit too often, and large ones wait too long and use too few of the server's cores. So batches
grow with the square root of the rows that the server is working on, for all tables. Each node reads the server's statistics to learn its share of
that load. Batches grow further while flushes fight over pages, and shrink while they wait for the disk. If that is not enough, all nodes keep to a common bound.

A queue runs only a few more flushes at once than have lately got through together, so a stall makes its batches larger and opens few backends.

Rows share a queue if their clients have the same database, role and settings. A table gets a queue of its own while it is busy,
slow or locked, and so do large rows, so that neither holds up the rest. Upserts and updates on hot keys go one batch at a time. Where they pile up, their queue is halved by key, into eight at most.

### The flush

A flush is one transaction, sent without waiting for replies and ended by one Sync. Its rows go in the cheapest *encoding* that suits
them, and one flush may use all three. `pgcarpool explain` prints the SQL.

| Encoding | Suits | Whose reply is whose |
|---|---|---|
| Binary `COPY` | Many rows of plain values, whose clients ask only for what the node knows, unless logical decoding may read them | An earlier round trip draws their IDs and reads the time |
| One `INSERT .. SELECT` over arrays | Several rows of one shape | Each returned row carries its place in the batch, since PostgreSQL promises no order for `RETURNING` |
| A statement for each row | Any row. Updates, deletes, calls and rows with some triggers always go so | Each statement has its own reply, or error |

A conflict clause does nothing to a new key, so such rows are copied too. The earlier round trip looks for their keys, unless all have long
been new, and those that it finds follow with their clause. If it misses one, the index rolls the flush back. The node knows a copied
row's ID, time, constant defaults and own values, as far as a whitelist is certain of what the server would return. Other rows go over arrays.

A flush holds its replies until it commits. If they could exceed 4 MB, as where a function raises notices, it reads them first. Before PostgreSQL 17 it becomes a block for that, since only so can it time out.
If they do, it rolls back, and its rows are replayed.

A busy table's rows go in the order of its indexes, as far as one order can serve them, since like values touch the same pages.

A flush of many tables checks them in one statement, which reads their versions only if the backend has heard of some change. It guards even a table's only row.

A backend keeps its functions' plans for a minute, since the flush's check covers what they hold without the server's notice: names, labels, and the groups and attributes of each role that acts.
A function that has a name in a string or behind `COLLATE` gets new plans each second, and for each new client.

Each statement runs under the zone and styles that its rows' clients were last told, and is prepared for each. Unlike rows share one only where a whitelist shows that it reads none, or [only as each row passes](one-statement-a-table.md).
The node reads and writes a local time by offsets that the server has given, unless the clocks change near it.
A flush first tests whether a reload has changed one that they leave to the server, and if so its rows are replayed.

Each row's `now()` is the transaction's start plus one microsecond for each row before it. Where it may decide a conflict, it is what the server's clock read when the
row arrived, and such a flush first reads that clock. The commit is durable whatever
`synchronous_commit` says.

| The server's reply | Outcome | Then |
|---|---|---|
| ReadyForQuery, with every count and place as expected | Committed | Clients are answered |
| An error before the commit, or the Sync was never sent | Rolled back | Rows may be sent again |
| Anything else, such as a lost connection | Uncertain | Clients get 08007, and nothing is sent again |

### Units

A request of a few rows or statements is cut into single rows, each with its own form and plan. The first parks for all, in a queue that has only units.
A flush gives each unit one time, and leaves it out whole if a guard objects to one of its rows. Like units of plain inserts share a `COPY` or arrays, and
their rows for unrelated tables may change places. A unit that updates, deletes or has a conflict clause runs in its client's order. So does one that draws an ID behind
a statement that may wait for a lock, and it draws only then. A suspect unit is replayed by its session.

### Bad rows and blocked rows

One bad row rolls its batch back. That turns on a *guard* for its kind of error: a test of the values, by the node or else by the server,
a test of the table's checks, or a search for a duplicate key or a missing parent. Where no guard helps, the batch goes again with a statement for each row, which names
the one that fails.

A row that a guard turns away is replayed, so a wrong guard costs time and never changes an answer. A guard turns off again when bad
rows stop coming. The guard for keys covers the constraints that errors have named. It holds an advisory lock on each key's hash until the commit, so that two nodes with the same key
do not roll each other back. A busy table does without those locks while it sees no such race. A small flush or a replay waits for them. The guard for parents skips those that it has found before.

While a statement's suspects keep failing, several share a round trip, each in a transaction that cannot commit. One that would have
been stored then runs again.

A flush waits only briefly for a lock. A row that needs longer, or whose table is locked, is *blocked*. It goes back to its session and
runs there as its client wrote it, so the server keeps its place in the lock's queue and its timeouts. The rest of its batch goes on. A row with its time of arrival waits in a flush of its own instead.

Only half of the backends may wait so. A blocked row that finds none is tried again now and then, in a queue of its own. So it does
not wait out a lock that it does not need, and a crowd merges again once its lock has gone.

## Which test checks which promise

| Promise | Checked by |
|---|---|
| A commit succeeds only once it is on the disk and on any synchronous standby, whatever `synchronous_commit` says | `TestNoSuccessLeavesBeforeItsCommitIsDurable` in `test/sessions`, `TestAcknowledgedRowSurvivesCrashWithAsynchronousCommit`, the campaign |
| A stricter commit level is kept, and a commit that stopped waiting for its standby is no success | `TestStricterCommitLevelIsKept`, `TestReplicationWarningIsUncertain` |
| Each acknowledged row exists exactly once | The campaign |
| Every returned ID and `RETURNING` value is the client's own | `TestCases` and `TestGenerated` in `test/merging`, the campaign |
| Each row has a time of its own, between its client's send and its reply, unless you ask for `share-transaction` | `TestEachRowHasATimeOfItsOwn` in `test/merging` |
| A merged row whose `now()` may decide a conflict has the time of its arrival, whatever it then waits for | `TestRowsThatCameApartGetNoEqualKeys`, `TestRowsKeepTheirTimesAcrossAMigration` in `test/merging` |
| An error goes only to the client whose row caused it, and that row is not committed. Its batch mates succeed | `TestBadRowsAreIsolatedCheaply` in `test/merging`, the campaign |
| A unit of several rows counts as one in all of this: it is stored whole or not at all, and has one time | `TestCrowdOfUnits` in `test/merging`, `TestLostUnitIsNotSentAgain`, the campaign |
| A row that waits for a lock holds up no row that does not need that lock | `TestWaitersStopNoOtherRow` in `test/merging` |
| No row is confirmed on a primary that has been replaced, given a fence | `TestNoNodeConfirmsARowOnTheWrongServer` in `internal/upstream/primary`, `TestNoRowGoesAstrayAndNoClientOutlivesItsRows` in `test/access` |
| A connection's statements run in order, and it reads its own acknowledged rows at once | The campaign |
| Explicit transactions and statements that do not merge pass through | `TestCases` in `test/merging`, `test/sessions` |
| An uncertain outcome is a connection error, and the node never sends that row again | `TestFlushCutAtEveryBoundary`, `TestCopyCutAtEveryBoundary`, `TestNodeKilledBeforeReadingCommit` |
| A row is uncertain only if its node, or the backend or link that carried it, failed or was interrupted | `TestParkedRowsOutliveTheirBackends`, `TestRowsWaitForAStandbyThatIsAway`, `TestUnrelatedNoticeAtCommitIsASuccess` |

An insert that `DO NOTHING` or a `MERGE` skips succeeds only once the row that it met is durable too. Unlogged and foreign tables are as durable
as they are without the proxy.
