# One flush for all zones, styles and paths

**Problem.** [Each zone had its own studies, queues and backends](flushes-in-their-clients-zone.md), and so had each style and each tenant's path. On a node with few backends, each flush first
gave its backend other settings. With 12 nodes on four cores, three zones took 530 µs of the server for a row where one took 268, and had 5 to 15 times the p99. 250 tenants got a flush for each row.

## Zones and styles

| Option | Verdict |
|---|---|
| Flush in UTC, and enter a zone where a list says that it may matter | It had [failed twice](bugs/row-ran-in-another-zone.md) |
| Share only rows that provably cannot tell their zone | An earlier trial. Times without an offset still collapsed |
| One queue, but a study, a table's check and statements for each zone | Judged on paper. It saves only the commit, and a mixed application's studies were its largest cost |
| Set the zone for each row inside one statement | Judged on paper. Constants are folded once, and the rows of `RETURNING` are written at the end |
| **One study under a neutral style. Each statement runs under its rows' own, and is prepared for each** | Chosen. It is right without any knowledge of the server's functions |
| **A whitelist lets unlike rows share a statement** | Chosen on top. A gap in it costs a statement, not an answer |
| **The node converts times by offsets from the server** | Chosen on top; see below |

What could have gone wrong, and why it does not:

- A plan may hold a folded constant, as of `age()` in a default. So a backend has a copy of a table's statement for each style. A function's plan cannot be copied, so rows whose functions may hold a time still have their own flushes.
- A deferred foreign key may compare a local time with an absolute one. A flush already made all constraints immediate, so each runs under its row's style.
- The test for a reload compared the backend's zone with the server's. It now takes the values that the clients were told.
- Upserts go in the order of their keys, so each change of style would end a statement. A busy one that fails the whitelist keeps a queue for each style, on shared backends.
- A `DateStyle` that is not ISO keeps its own scope, since the node writes only ISO.

We first meant to take the first client's style as the backends' own, to spare one zone the extra statement. A fixed one needs no state, and that statement runs only where a row needs it.

### Converting

Rows with a time that has no offset could not be copied, and took a statement for each zone. So did rows that return their own time as text outside UTC.
The node now asks for a zone's offset at each hour of 64 days, and converts a time that is not near a change. Any other still goes as text. It keeps the answers for a minute, and for one run of one server.
On four busy cores this showed nothing, and we nearly dropped it. It had first been only for busy tables, which would have left out a fleet's nodes.

## Tenants

Setting the path between rows was judged on paper: each change makes the server analyse the flush's shared statements again. But nothing can hide a table in the first schema of a path.
So the statement is studied as if it had named that schema, with no path, and needs no new check. Tenants whose table is further along, or whose triggers could read the path, keep their own flushes.

## Figures

A quiet machine with 32 cores, PostgreSQL 18 on eight of them; `carpoolbench tenancy`.

| Load | Three zones | One zone | |
|---|---|---|---|
| `zones`: 48 nodes, 35,000 rows a second; p99 in ms, two runs | 46.7, 47.6 | 46.3, 45.2 | Met. A third run was cut off by our time limit |
| `zones-local` on 100 nodes, 13 to 17 s after their start; p99, three runs | 3,152, 1,613, 1,858 | 89, 81, 105 | **Missed** |
| Its logins | 1,258 to 1,310 | 445 to 456 | |

The hundred nodes were measured without converting, and their rival with it. Each has four backends, and its zones evict each other's session backends until it [begins to lend](lent-backends.md#when-to-lend).
We believe that the backlog from those logins is the miss, but have not measured a later time.

Nodes now lend at once, and make about 300 logins with any zones. On the same machine, from the 9th to the 15th second, in turn:

    carpoolbench tenancy --rounds 1 'zones --proxies 100 --beside nothing --warm-up 9s --duration 6s --zones 3'

| 100 nodes | p99 with three zones, ms | With one | Ratio | |
|---|---|---|---|---|
| First pair | 2,947 | 124 | 24 | The first run, whose host took half a core, was still working off its cold start |
| Second | 118 | 101 | 1.16 | |
| Third | 103 | 93 | 1.10 | |

So the target of 1.5 is met in two runs of three. An earlier pair had 143 and 65, but the host took four cores in only the first of those. A row costs the server 99 to 106 µs against 97.
What is left is the cold start: a hundred nodes answer under half of the load for 1 to 2 s with any zones, and did for 6 s in the run that missed. Times as local text were not measured again.

| `zones-local`, saturated on three nodes, three runs | Thousand rows a second | Server's µs a row | p99, ms |
|---|---|---|---|
| A statement for each zone | 108 to 111 | 33 to 35 | 72 to 76 |
| Converting | 124 to 132 | 27 to 30 | 62 to 67 |

The rest is from four busy cores for everything, one run each and without converting. The second build also had other changes, of which lending backends matters most.

| Load | Before | After | After, in one zone |
|---|---|---|---|
| `zones --small`: server's µs a row; p99 over that of one zone | 530; 5.5 | 268; 1.5 | 247 |
| `zones-local --small` | 525; 14.9 | 302; 1.3 | 293 |
| `tenants-set --small`, over direct | 0.18 | 0.78 | |
| The main job: µs a row; rows a flush | 45; 41 | 40; 77 | 37; 76 |
| History seeds 1 to 6: µs a row | 102, 77, 94, 56, 72, 50 | 87, 68, 71, 42, 56, 44 | 63, 55, 65, 35, 44, 44 |
| Their rows a flush | 23 to 43 | 49 to 79 | 46 to 78 |

Flushes are no longer split. Seeds 1 to 4 have a default such as `now() AT TIME ZONE 'utc'` or `CURRENT_DATE`, which takes a statement for each zone. The first looks harmless,
but from PostgreSQL 18 on a zone's own abbreviation outranks the usual one. To compute such defaults in the earlier round trip would let those rows be copied, and is the next step.
With all later changes, 250 tenants reached 0.75 of direct by `SET` and 0.86 at login, in one run each on four cores, so twice direct is **missed** there. What is left of a tenant's cost is that of [many tables in one flush](shared-queue.md).

## What others found

That same rule for abbreviations gave two wrong values. A trigger's constant `AT TIME ZONE 'IST'` kept the first client's reading, since the list of what a function's plan can hold did not know that syntax; 72 other bodies were right.
And the node had always read a time's `Z` as UTC, which it is not in the zone `<Z>5`. Such a client's writes now pass through.
