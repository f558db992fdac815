# Merging reads

## The problem

A read that passes through cost the server 208 µs and the node 103, where PgBouncer's cost 78 and 37 (`carpoolbench apps prepared`, 200 clients, four shared cores).
It paid for a Parse, a round trip and a check. Even without those, a pooler makes four system calls for each read and the server two, so sharing statements can at best draw level.
To do better, reads must share their writes to the server, their transaction and their check, as rows share a flush.

## The design

A convoy is a pipeline of each read's own Bind and Execute, in a read-only transaction that is rolled back. It needs no grammar and no key: whatever the proof finds harmless may ride.
A read stores nothing, so every doubt has one remedy, which is to run it again alone. That is why errors, notices, cancels, kills, lost backends and stalls need so little code.

| Choice | Why | What lost |
|---|---|---|
| A Bind for each read | Any `SELECT` fits, and each has its own snapshot | One statement over arrays, by `LATERAL`. In a trial it cost the server 4.7 µs a read in place of 8 to 10, but the node is the limit |
| A session without a client leases the backend | Marks, checks, sweeps and scrubs are written once | A class of backends of their own, which would need all that again. Not built |
| One Sync, behind the check | The server sends once. After an error, a second round trip rolls back | A Sync behind the reads too, as the trial had |
| A read carries copies of its request | Its client can abandon it by one compare-and-swap, even once it is sent | Borrowing the session's buffer, with which a stalled convoy holds its clients |
| `ROLLBACK` | After unseen DDL a commit could notify, and the read may run again | `COMMIT`, which would keep `xact_rollback` quiet |

## Exactness

A statement that is parsed in its own convoy is as new as a new session's, and needs no look. A kept copy needs [the look](shared-plans.md). One look serves a whole convoy, since it asks about the types of all the lane's forms.
It must be the same question each time: with one for each subset of forms, a type could come and go between two askings of one, and a plan that was made in between would pass.
A copy also counts only while no relation has changed, since the types of its parameters were inferred at its Parse. Functions' plans always need the look.
With the look made blind, five of the 21 plays of `TestSharedReadIsAsNew` differ. The check catches the others.
After a failed look a lane parses anew for 20 ms, so that constant DDL does not waste every other convoy.

Three traps were not in the trial's list:

- **A shared statement gets a generic plan, and that can succeed where the client's own fails.** `SELECT 1 / $1 FROM t WHERE false` fails for a zero while it is planned for that value. A generic plan never computes it.
  So a form shares its plan only if each parameter is merely compared, or if the client has run it five times, after which its own session might have done so. Other reads get a Parse each, in the convoy.
- **A function with `EXCEPTION` can swallow the convoy's own limits,** and return "read-only transaction" or "lock timeout" as a value. It does not ride.
- **`'1'::interval year` is not `$1::interval year`.** A literal is lifted only ahead of a few types that read both alike.

Texts with literals that cannot be lifted, or with a new comment each time, would each be a form and take a statement on every backend. After 16 of one outline, the rest share a *loose* form.
Each then has its own Parse, and must have the very verdict of that form, since a literal can be the name of a setting.

## Reads that harm others

The server runs a convoy in order, and no row leaves before its end. So one slow read delays all. Timeouts bound each read, but 128 reads just under the limit would take six seconds.

| Option | Verdict |
|---|---|
| Divide a convoy's round trip by its reads | It cannot tell which form was slow, and counts waits for a core |
| Take back the riders of a late convoy, and send them again together | The slow read rides again. On an overloaded server it doubles the work, which keeps the overload on |
| **Read the server's clock between forms, in one convoy every 2 ms** (chosen) | A form's cost is the least of three samples. A convoy takes reads until their costs reach a sixteenth of the timeout |
| **A new or rested form rides by itself first** (chosen) | A form that is always slow, wide or blocked then delays nobody, even once |

A hot form with a rare bad value must not rest, or one client could push all others off. So good reads make amends for a mishap, and the client that caused it sits out ever more of its reads.
Waiting for a backend is no reason to leave a convoy, for 5 s: a read that leaves joins the same queue, and costs ten times as much.

300 clients read by key on four busy cores, beside one that misbehaves. One run each:

| The neighbour | Reads a second | p99, ms | Reads sent again |
|---|---|---|---|
| None | 24,600 | 46 | 1 |
| A slow join every 0.4 s | 18,400 | 54 | 4 |
| A bad value for the hot form, 200 times a second | 20,900 | 51 | 8 |
| 5,000 rows, 20 times a second | 15,600 | 92 | 8 |

The neighbour's own work takes those cores too. Under `api`, 17,200 requests a second became 17,600 with an `ANALYZE` each second (before copies were tied to relations, as for the next figure), 13,100 with 100 temporary tables a second, and 4,400 with ten replaced functions a second, each of which refutes every backend's check.

## What each step gained

CPU in µs for a request, the server's and then the node's, with 1,000 clients. The machine was shared, and rates drifted too much to compare. The first two lines had four cores in all, and the others 32.

| | Prepared, by key | `api` |
|---|---|---|
| PgBouncer | 47, 32 | 153, 41 |
| Convoys, with a Parse for each form in each | 17, 27 | 78, 35 |
| PgBouncer | 57, 47 | 148, 52 |
| Kept copies | 15, 26 | 28, 29 |

- **Docking by the size of a convoy was wrong.** When the node is the limit, most clients wait to be read, and convoys are small. Clients left the dock and came back, which took a sixth of the profile.
  A lane's crowd now lasts 50 ms. That share went, but the node's CPU did not measurably fall: 21.0 and 25.1 before, 21.7 and 22.5 after, with convoys as small as before.
- **A convoy now leaves by its work,** when that is 60 µs times the square of those under way. With 20 µs and 64 reads at most the server took 14.9 and 17.4 µs, with 60 µs and 128 it took 10.6 and 10.7, and with 200 µs 11.6 and 14.2.
- **Few clients are better off alone.** With 8, 12, 24 and 64 clients, passing through gave 8,700, 9,700, 15,200 and 15,500 reads a second, and convoys 5,900, 8,300, 15,900 and 21,200 (four busy cores, one run each).
  So `convoy-from` is 16, where the trial had 8. The server's CPU is lower at any count: 41 µs in place of 82 with 12 clients.
- **The floor is the kernel.** One receive and one send for each read are 54% of the node's profile, and a send over loopback includes waking the client. All of a convoy's own code is 14%.

## At full size

A quiet machine with 32 cores: 8 for PostgreSQL 18, and 4 for one node or four PgBouncers 1.26, with 32 backends and 1,000 clients. Three alternating runs of
`carpoolbench apps --seeds 11 --rounds 1 --warm-up 1500ms --duration 2s`, a seed that nothing was tuned on. Every answer was right. "After" has all other work up to `512d6fa9` too, such as shared plans.

| Load | Before, over PgBouncer | After | Requests a second | CPU in µs: server, node | PgBouncer's | Target |
|---|---|---|---|---|---|---|
| `prepared` | 0.36, 0.32, 0.34 | 2.17, **1.84, 1.90** | 176,000 to 186,000 | 12, 19 | 67, 42 | 2: missed twice |
| `unnamed` | 0.50, 0.48, 0.50 | 2.30, 2.24, 2.42 | 174,000 to 180,000 | 12, 19 | 105, 44 | 2 |
| `simple` | 0.47, 0.46, 0.47 | 2.05, 2.04, 2.03 | 170,000 to 175,000 | 12, 20 | 93, 42 | 2 |
| `api` | 0.37, 0.41, 0.43 | 2.16, 2.41, 2.16 | 133,000 to 153,000 | 27, 26 | 122, 53 | 2 |
| `orm` | 0.34, 0.34, 0.34 | **1.16, 1.11, 1.14** | 57,000 to 60,000 | 65, 59 | 125, 72 | 1.2: missed |

Reads by key use a quarter of the server's cores, and 85% of the node's. So the node is the limit, and a second one should add to the rate where a further PgBouncer would meet a full server; that was not run.
Left to try: the idle 15%, and fewer system calls by `io_uring`. In `orm` each transaction takes its client out of the dock.

## What went wrong

A convoy whose forms were all refused waited for the replies to its set-up, which had no Sync behind it. That held a backend for good. The tests of convoys all passed. The old session scripts, played with every read merged, ran out of backends at once.

## Few clients, pipelines and lent backends

**Up to eight reads under one Sync ride together.** They are one transaction, so they must have one `now()`, keep their locks, and run in order.

| Option | Verdict |
|---|---|
| One after another, each in its own convoy | Simple, but DDL could come between two, and their times would differ |
| A new kind of read, with several statements | Every step of a convoy would need two forms |
| **Ordinary reads, which the lane tries to keep together** (chosen) | A convoy runs its reads by stages. The rider alone checks that all were answered by one convoy, in order and under `READ COMMITTED`, and otherwise passes through |

With 200 pgbench clients and three reads in each pipeline, on four busy cores, 2,470, 2,240 and 2,290 pipelines a second became 7,840, 10,410 and 10,840. The server's µs for one fell from 315 to 50, and the node's from 185 to 51.

**A client on [lent backends](lent-backends.md) rides too.** Its lane's driver has simply made the lent settings. A convoy already confirms each proof before any answer, so it only has to refuse what could reset one. A client whose pool is scarce and does not yet lend still passes through, since only leases show the pool when to begin. The gain was not measured.

**A docked client's read rides without a crowd,** if its lane has `convoy-from` clients. A convoy for one read cost the server 88 µs and the node 78, and a lease 128 and 101, in one run each. That was [undone](six-times-direct.md#two-designs) once convoys had become dearer.

**24 clients still get about half of PgBouncer's rate,** for a target of 0.9. They wait for each answer, so only a request's latency counts: 0.28 ms through PgBouncer. On an 8-core primary:

| Design | Thousand reads a second | Median, ms | µs of the server, and the node |
|---|---|---|---|
| **As it is** | 29.4, 29.0, 29.0 | 0.79 | 28, 50 |
| Four convoys may leave without waiting for work ([patch](eager-convoys.patch)) | 35.0, 35.5, 34.2 | 0.65 | 52, 64 |
| Each leaves at once; one run, on a host that withheld cores | 32.8 | 0.66 | 88, 78 |
| Clients dock from 8 reads on; likewise | 27.3 | 0.85 | 27, 43 |
| All pass through; likewise | 30.6 | 0.68 | 128, 101 |

The second gains a fifth, and a tenth with 100 clients. But it nearly doubles the server's work, and lost a third or more where the cores were busy. The node cannot tell those two cases apart by a round trip, since waking an idle core takes as long as waiting for a busy one. So it was left out.
With a convoy or a lease for each read, the CPU on its path is 260 to 310 µs, the client's included. That alone is PgBouncer's whole latency.
