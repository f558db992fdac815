# A gateway's transactions

## The problem

PostgREST and its like send `BEGIN`, `set_config('role', .., true)` with some claims, one statement under row security, and `COMMIT`.
`carpoolbench apps gateway` got 0.01 to 0.03 of PgBouncer. There were three causes.

| Cause | Cost |
|---|---|
| Any change of role closed the backend's statements, and ended in a full reset | 17 statements of ours for each request, and the check planned anew |
| A backend never forgets a custom setting's name, so a client that lacked the names needed a backend without them | A login and a cold backend for each new client |
| The statement was parsed and planned for each transaction | More than running it |

## The role

The reset dated from when clients shared functions' plans unguarded, and five passes had each [found a leak](kept-plans.md#options) in the node's idea of the role.
Since plans were dropped at each change of client it had protected nothing, and it is gone.

[Plans are shared again](shared-plans.md), so the role matters again. The node now only guesses it. Copies are kept for each guess, and the look behind the Bind
compares `current_user` with that guess, on the server. A wrong guess fails the look, and the statement is sent again with new plans.
So a change that was folded away, bound and never run, or rolled back needs no rule. Claims are read when a statement runs, and a function that could fold one is listed by its proof.

## The names

A first statement that is sure to make the names could already have such a backend. But libpq's clients first prepare that statement, in a request of its own, and others first send `SET LOCAL ROLE`.

| Option | Verdict |
|---|---|
| Share whatever the names, and refuse a later read of a foreign one | `BEGIN`, a write, and then `current_setting(.., true)` is plain use, and would fail |
| Answer the preamble in the node, like `BEGIN` | A Parse and a role can both fail |
| **Run the preamble on a backend with the usual names, and move if the next request does not make them** | Chosen |

A preamble reads no setting and stores nothing, so moving is a rollback, and a `BEGIN` with the same `SET LOCAL` elsewhere. A client does that once at most.

Two more things cost logins. Each figure is of 200 clients on 32 backends, on a busy machine.

| Cause | Remedy | Logins |
|---|---|---|
| Two gateways make different names. The one with more spoilt the other's backends, which were closed and opened again | A freed backend goes to a waiter that has just its names, past at most 16 others | From 30 a second to none |
| At a cold start all clients ask before any has shown its names | A first transaction's preamble takes any backend sooner than open one | From 175 to 35 in all |

A value that only the local role may read is fetched in one round trip, where it took three `DO` blocks.
PostgREST's `(SELECT * FROM source)` had passed for a call of a function, whose copy is not shared. Telling them apart saved the server 13%.

## What it gained

`carpoolbench apps gateway --seeds 11 --processes 1 --clients 200`, three rounds of 2 s on PostgreSQL 18. All shared four cores of a very busy machine, so trust the CPU more than the rates.

| | Requests a second | CPU in µs: server | Proxy |
|---|---|---|---|
| Before | 42 to 46 | 24,300 to 25,000 | 5,300 to 5,600 |
| After | 2,230 to 2,530 | 560 to 660 | 320 to 390 |
| PgBouncer | 1,970 to 2,380 | 430 to 560 | 150 to 170 |

With a core of its own for the proxy, which is then the limit, earlier single runs gave 0.4 to 0.55 of PgBouncer. So **the target of 0.8 is not shown**, and no quiet machine has run this load.
Half of the node's time is its sends. The server's extra time is the look and the check.

## What went wrong

A request that began with no known statement passed for a `BEGIN` that is sent by itself, and so got a backend with others' names.
And a block that had failed in its preamble left its backend, so the node worded its next error. The seeded test of message orders found the second, which led to the first.
