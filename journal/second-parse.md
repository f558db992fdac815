# A statement that is parsed again

## The problem

A parsed statement lives in one server process, so a client that moves gets a new copy. Five cases showed that copy meaning something else, in silence.
Two of them stored or deleted the wrong row. Earlier fixes had imitated the old Parse one oddity at a time, in six files.

The server itself parses again whenever a plan ends, at moments that no query shows. So a node cannot know which of two meanings is due.
It can know when there are two.

## The choice: one gate, ahead of each use

| What may differ | How the node knows | What it does |
|---|---|---|
| A temporary object hides a permanent one | It asks the server for the temporary names after each statement that may change them. A statement remembers the answer of its last use | 0A000 |
| `'today'` on another day | It asks whether the day is the same as it was that long ago, in the zone of the Parse | 0A000 |
| `'now'` | The statement got no pin | 0A000 |
| A write is suspended, and the node's own Parse would show its rows | The reply to that Execute | 0A000. Such a batch does not merge |
| A Describe would take the snapshot | `SHOW transaction_isolation`, which takes none | Answers from memory above `READ COMMITTED` |
| `pg_prepared_statements` would lack a row | A statement could not be lent | Lends an empty text if only `name` is read. Otherwise 0A000 |

The first three errors name the routine `RevalidateCachedQuery`, by which drivers know to prepare again.

**Wrong guesses.**

- The gate was first meant to stand before each second Parse. That misses a copy which the backend already has: the backend gets its first temporary schema, and plans anew,
  where the client's own would have had one. So it stands before each use.
- A trial took the temporary names from the proof, and compared them with the time of the Parse. It missed a rename, a path that starts with `pg_temp` and dynamic SQL, and it would refuse
  a statement for a column that has a temporary table's name. The server's list has none of these faults. Only an `EXECUTE` in the very Query that makes the object rests on the proof, and is refused in doubt.
- Writing the old time into the text would need no pin and no error. But directly the time is renewed at each `ANALYZE`, and this one never would be.
- A write with `'now'` was at first refused at any use. But most drivers send Parse and Bind apart, so preparing again never helped: a model that tried to break the gate saw 17 of 20 clients fail for good.
  Now a prompt first use runs.
- Refusing a *query* with `'now'` failed 23 of 30 clients of `wrong-clients-that-prepare-an-untyped-now-are-ended-past-the-pin-cap` in that trial. A prompt first use has since mended that.

**Cost.** Nothing for a client without temporary objects or clock words. Otherwise one query after each statement that may change those objects, if a named statement follows,
and one for each use of a `'today'` that has no pin.

## The search path

A literal keeps the zone of its Parse until the plan ends, and a change of the path ends it. The node compared sets of names, and gave up behind a rollback.
So it missed a path that was only reordered, and any that was set in such a transaction. Now it asks the backend by `SHOW` when the transaction may have changed the path,
and the server compares the two lists in order, without the schemas that are missing or closed to the role. If either path is not known, the literal is read anew.

## lastval behind unreadable code

Such code may run `DISCARD SEQUENCES`, and [no witness of that works](bugs/hidden-discard-leaves-no-sign.md). So the session forgets the values that it has brought from other backends.
A lone write still gets them for its own calls, which come before its triggers. The price is 55000 after harmless dynamic SQL, once for a connection, which is then pinned: `wrong-currval-fails-behind-a-dynamic-audit-trigger` is open.
Exempting triggers would end that error, and bring the wrong value back for a trigger that discards.
Behind a closed catalog all is unreadable. It was exempt at first, which left the wrong value there. Now only a query of nothing but such calls is exempt, since it can run no code.
The values that a statement has drawn itself are read back behind it, so an insert and then `SELECT lastval()` still work.

## Unreadable code that makes a table and executes a statement

No gate fits inside one call. The server sends the statement to the new table only if the session has got its temporary schema since the statement's last use.
A client that had one before, and moved to a backend without, got its row in the temporary table. The opposite was found while mending that: a statement that was lent
after the schema had come missed a table which the client's own would have found.

| Option | Verdict |
|---|---|
| Refuse such code to a client that has statements and has had a temporary table | Plain use would pay |
| Lend no statement then, so that only an `EXECUTE` in the code fails | Built first. An owner would have failed for good |
| Give the backend a temporary schema ahead of the code, and parse the copies again | Chosen. One query, for a client that is about to own its backend anyway |

For the opposite case, statements that are unused since the schema came, or since their temporary table went, are lent first, and `DISCARD PLANS` follows. An owner's backend then keeps the copies,
since only it knows whether the code has used them. Thirteen plays now equal a direct connection on 15 to 18.

## Which imitations went

A piece could go only for a clear error or a wait that plain use does not meet.

| Piece | Verdict |
|---|---|
| Adding missing rows to `pg_prepared_statements` by a `WITH` query | Gone, for the rule above |
| Making the server raise the 0A000 for a changed result | Gone. The node's own has the same code and routine |
| Old settings for literals, and the look at whether the plan has ended | Stays. An application that sets each user's zone would fail at every cached statement with a date in it |
| Old columns for `SELECT * FROM f()` | Stays. `ADD COLUMN` would break node-postgres, lib/pq and psycopg until they connect anew |
| Described columns for `INSERT .. RETURNING *` | Stays. `ADD COLUMN` under lib/pq would fail inserts that directly succeed |
| Spare pins for `'today'` and `'now'` | Stays. Without them each such write would fail at its second use |

## What stays

`wrong-function-reads-its-literals-anew`: a function has a literal time, and its caller changes the zone. The fault is that the session's plans are lost, and a direct connection then does the same.
A client called the function under UTC, set `Asia/Tokyo`, and called it again. PostgreSQL 15, 16, 17 and 18 all gave:

| Connection | Meanwhile, in another session | The literal, in seconds |
|---|---|---|
| Direct | Nothing | 1577923200 |
| Direct | `CREATE SCHEMA` | 1577890800 |
| Direct | 600 temporary tables | 1577890800 |
| Node | Nothing | 1577890800 |

The node's answer is also that of any new session. A refusal would last until the client left, since no driver prepares a function again.

A second reading found that argument weaker than it sounds. The case has no such DDL: the node itself loses the plan. So it shows that no direct client can count on the old reading, not that one meets an equal fault.
To be right, the node would have to pin each caller of such a function, before it knows of any change of zone. To refuse, it would have to know that a string in a body is a local time, which only the plan shows.
Going by the text would end clients whose function compares a date with `'1970-01-01'`, and whose answers are right. So it stays.

`wrong-prepared-querys-now-is-read-anew-while-pins-are-scarce` was left by the same argument. A direct client executed a query with an untyped `'now'` twice, on 15, 16, 17 and 18:

| Meanwhile, in another session | The second time | The function above, if it reads that table |
|---|---|---|
| Nothing | The same | 1577923200 |
| `CREATE SCHEMA` | Later | 1577890800 |
| `ANALYZE` of its table, as autovacuum runs it | Later | 1577890800 |

But here the server tells the node that the word is a time, and the error makes drivers prepare again. So a query is now refused as a write is, and so is an unnamed statement that is bound again on another backend.
The server is not asked about that one, and our first form refused `'Buy now'`. It now takes the word alone, and not cast to a text.
The price: past the spare pins, a driver that keeps such a query fails at every second use, until it is written with `now()`.
