# Owners

## The problem

Session state was found by reading SQL for known dangers. Twenty known bugs came from what that missed: settings that were lost, and backups and
replication origins that reached other clients. Each fix had added a search: for names in all definitions, in values, and in what clients read; for extensions; for origins.
A client with doubtful code got a *spare pin* if one was free, and otherwise lost its state.

## The choice

| Option | Result |
|---|---|
| Search harder | No SQL lists custom settings, and a name can be computed. Every round had found a new spelling |
| Sweep and share | It keeps all that the server can list, and loses the rest. It is `unproved-code=share` |
| The client keeps its backend, which is closed after it | Nothing is guessed. It is the default |

The price is that work which ran before can now be refused, when owners outnumber the pins. So the pin is taken before the statement runs, and the refusal, the log,
the console and a metric name the object. With a proof that sees nothing, every client is an owner and none finds another's state: `TestNothingLeaksPastABlindProof`.

Three rules keep clients from becoming owners by accident.

- The definitions are verified first, or a function that was mended elsewhere would go on making owners. Nothing else would look, since an owner has no check.
- A text that the server's parser rejects has not run. Without this a typing error pinned its client for good.
- A failed look-up is no verdict. Only a denial makes an owner; after any other error the client is pinned until a look-up works.

## What is still open

**Code that comes and goes within one transaction** (`loss-setting-made-by-a-definition-that-comes-and-goes`). The check fails, the sweep keeps what can be listed,
and the backend is closed. A custom setting that only the passing body named is lost. These were weighed and not built:

- Make an owner whenever a version differs. One `CREATE OR REPLACE` under load looks the same to each transaction that is then running. They would
  take most pins for good, and those that got none would end.
- Tell one replacement from two. The version between is a dead row, which SQL cannot read, and the server's count of updates comes up to ten seconds late.
- Ask whether the backend has the last version in its cache. That misses a client that ran both, and any trigger that came and went.

**A function that resets `application_name`** and reads it. `RESET` gives what the backend logged in with, so this needs a backend that has logged in for this client.
That could be had for a transaction's first statement only, and was not built.

## A stated limit

`plpgsql.variable_conflict` may be set inside a transaction whose backend has compiled a function for another client. No SQL makes it compile again, and the transaction cannot move.
So that one call is refused with 0A000 before it runs. Refusing every call behind a late setting was the first idea, and would have failed many that work.

## An owner at each changed version

The first of those options was then built: three lines in `review`. The case was right with it. But of 60 clients on 24 backends that each called a function in a
transaction, 20 got 53300 when that function was replaced ten times, in both of two runs. Without it none did. An ordinary migration would so refuse clients
to save a setting that only a body which came and went has named. It was taken out, and the bug stays open.

## An owner at each read that is not accounted for

The check tells whether a backend has read any definition in its transaction. Two rules were built on that; [the patch](owner-at-a-read.patch) has the first.
60 clients on 24 backends called a function in transactions for 3 s, on PostgreSQL 18, with a `backend-wait` of 2 s. Each cell has two runs.

| An owner is made | The case | Its sibling | With no DDL | The function is replaced once |
|---|---|---|---|---|
| Never, as today | Lost | Lost | No owner, no error | No owner, no error |
| If it has read one, and a version differs | Right | Lost | No owner, no error | 0 and 18 owners, no error |
| If it has read one | Right | Right | 35 and 42 clients got 53300 | 42 and 42 did |

In the sibling, an overload is created, called and dropped, so that no version differs. The first rule would thus pass the case and leave the bug, while one migration could take three quarters
of the backends for good. The second takes each cold backend for such a one, and refuses most clients of a node that has just started. Neither was kept.

## Counting what the backend has loaded

All those rules fail because one replacement looks like two. The backend's cache can tell them apart. If it has every function ahead of a transaction, each later load is of a changed one.
A load that is no longer cached at the end was of a body that has gone. That was run as SQL, with the same counts on 15, 18 and 19:

| In one transaction | Loads | Still cached |
|---|---|---|
| A call, with or without a replacement behind it | 0 | 0 |
| A call, a replacement and a call | 1 | 1 |
| A replacement, a call and a replacement | 1 | **0** |
| Two replacements, with calls of all three bodies | 2 | **1** |

So an ordinary migration would make no owner. But filling the cache took 11 to 16 ms and 3.7 MB on each backend, in a database with one function of its own, and every application would pay that.
And it would leave the bug: a domain's check that comes and goes loses its setting too, and needs no new function. It was not built into the node. The case now also plays that check, and a replaced body that its own caller drops.

The same search found that a client's *own* DDL could hide code. [That is fixed](bugs/own-code-was-replaced-unseen.md).

## Weighing the settings' memory

All of those ask what code has run. It would do to ask whether the backend has gained a setting, since that makes no owner at an ordinary migration. The settings' memory tells, in `pg_backend_memory_contexts`.
With psql on 18 and 19, a new custom setting added 304 bytes. Three built-in ones that were set and reset added none, and loading PL/pgSQL 1,672.

It was not built. PostgreSQL 15 has no such context, and an ordinary role may not read the view on any version. So it would mend the bug for the case's superuser, and for few applications.
