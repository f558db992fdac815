# Proving a statement plain

## The problem

The hint searched SQL for known dangers, and each bug added one. Known bugs were things that it had not thought of: a cascade, an operator
class, a name from a table. So the question is turned round. A statement is plain only if all that it reaches is known to be harmless.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How to read SQL | One pass that tells a name's role from its neighbours, and takes every role when in doubt | PostgreSQL's parser: see [design-review.md](design-review.md). It is the oracle in tests. Every word as every role: a column named like a table then reaches that table's domains, which was a known bug |
| What a stored definition names | Its OIDs, taken from the node tree. Any large number counts | Names from `pg_depend`, as before: it lacks built-in functions, and a rename needed a rule of its own |
| Versions | One query lists an object's parts; its version and its description are both made from that list | Two queries, as before. They had drifted apart, over partitions' checks and partitions past the 200th |
| Built-in functions | Immutable ones are plain; the others are listed by name, and a test compares the list with each server | By volatility alone: `table_to_xml` is stable and runs views |
| Casts, operators, classes | All are read once, and each counts where its types are reached | By name: see below |
| The cache's key | The statement's tokens without its literals, then only the literals and parameters that the proof asked for | The text, which never repeats under psycopg2. All arguments, which never repeat for an event store |
| Dynamic SQL | Run the body over sets of texts with typed holes, then scan each text as SQL | Each literal of the body as possible SQL, as before: that cannot say what is *not* run |

A body is scanned once without its arguments. Only if that proves too little is it scanned with them, and each argument is then withheld in turn, so that
the verdict depends on few. A list that grows in a loop is written out with no item, one and two. That is enough only because the scanner looks at
neighbours, and an item may not hold a comment, an open bracket or a word that makes a write.

## Ordinary software

Installed on PostgreSQL 15, with its statements proved one by one:

| Software | Plain | Listed | Owner |
|---|---|---|---|
| River 0.51, all queries of its pgx driver | 56 | 0 | 0 |
| pg-boss 10.4, a run from install to maintenance | 14 | 2 (install, `create_queue`) | 0 |
| graphile-worker 0.17, likewise | 14 | 19 (migrations) | 0 |
| pgmq 1.13, ten calls | 9 | 1 (`create`) | 0 |
| Message DB, six calls | 5 | 1 (a condition with `now`) | 0 |
| An audit trigger and a PL/pgSQL `temporal_tables` | 2 | 0 | 0 |
| PostGIS with raster; twenty contrib extensions | 9 | 0 | 0 |

The first version made owners of Message DB's readers (variables behind the function's name), `temporal_tables` (`array_remove`, `WITH .. INTO`) and
`create_queue` (`encode(.., 'hex')`). pgmq's `convert_archive_partitioned` is still one. PostgREST and PostGraphile were not run; their statements for settings are in the tests.

**Operators were too eager.** `=` and `~` counted in every statement, since keywords imply them. With PostGIS, `SELECT 1` then rested on 145 objects.
Now a keyword must be there, and an operator in C leads to no type: one object. A cast counted by its target too, so that `postgis_topology`
unproved all users of `geometry`; it counts by its source.

## Cost

On a machine with a load average above 100, so these are upper bounds:

| Step | Time |
|---|---|
| A prepared statement, warm | 29 ns, no allocation |
| A text of 80 bytes, warm | 0.9 µs, no allocation |
| The same, not cached | 22 µs |
| Verifying it | 6 to 8 ms, three quarters of that planning |
| Verifying a table of 2,000 partitions | 55 ms |
| Verifying `INSERT INTO %I` among 4,000 tables | 670 ms |

At best the query for versions took 21 ms on a new backend, 5.4 ms later, and 1.0 ms if prepared. Fewer columns, fewer branches and fewer kinds of join saved little of that.
It runs after DDL and on a cold backend, where a prepared one would not help. Having the prover join queries that are under way showed no gain with 60 clients
(9 to 16 queries against 10 to 22), and the sessions take turns anyway, so it was dropped.

## What testing found

- **Generated code, run by the server** (1,000 statements each on 15, 18 and 19): no verdict missed a change. While it was being
  written it showed that every aggregate counted as `IMMUTABLE`. A hang of the test showed that `CREATE VIEW` runs the check of a domain inside a literal.
- **The real parser:** in 47,803 queries of the regression suites of 15 and 18, the scan had every relation, function and type that the parser found. Of 1,163 bodies in PL/pgSQL none was
  refused for its syntax. In 54,771 templates made by punching a hole into those queries, no keyword in the hole reached anything more.
- **A test of DDL** created a cast from `int` to `text`, and our own query called it. The queries no longer cast through text.
- **A second reading** found that PL/pgSQL cuts out `INTO x` wherever it stands, so `(0.5).INTO x setseed` is a call.
- **An `IMMUTABLE` function in a domain's check** is folded into the type cache, which `DISCARD PLANS` does not clear. The second tenant was checked against the first one's setting. Such a backend is closed now.
- **Another model's attack** got through where the generator had no route, by 5 of some 155 ways. A NULL array joined to a value is not NULL, and `OPEN` assigns its variable, so two live
  branches were taken for dead. A child table has checks and columns that its parent lacks. Leaving out a dead branch is the one place where a wrong value hides code and
  does not just fail the proof, so only types that are understood may be NULL for certain.
  It also found plans shaped by an enclosing function's `SET` clause or owner, and by a record that `EXECUTE` fills. A second attack added records filled on two branches, stable functions in C under an `IMMUTABLE` one, and cascades, which run as the table's owner. These are listed now. Keeping a definer's helpers plain
  unless they name another schema was tried, and was a list of dangers again: a folded function and a `regclass` literal keep rights too. So any function under a definer is listed,
  unless it is one itself. Keying plans by the definer would let those share them.

## Left

Merging still reads its tables by its own queries. It needs printed expressions and the role's rights, and its version is checked inside each flush, where this
query's planning would not do. The two share the range of known versions.
