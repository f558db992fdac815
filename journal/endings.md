# One table for how a session ends

**Problem.** What a client is told when its backend is lost was decided in one function, between writes to its socket. Refusals, the drain and
the last words had their own, in six more files. None could be tested without a server, and a new rule could be put in the wrong place among the old ones.
One bug was of that kind: under `exit_on_error` the statement's FATAL error was turned into an ERROR with a ReadyForQuery, by the rule for lost backends.
A client then took its connection for usable, where a server closes it.

**Options.**

| | Result |
|---|---|
| One `Decide` for losses, refusals and the drain | Not built. They share their outcomes and few inputs. A refusal is judged twice and may have to wait for more input; a drain is a dialogue |
| A full table, indexed by the inputs | Not built. There are twelve flags, and most rules read three |
| An ordered list of rules for a loss, and small pure types for the rest | Chosen |

**Design.** Package `ending` has no socket. `Decide` reads 17 rules from the top, and the log names the one that applied. `Refusal`, `Drain` and `Tidier` return
outcomes or replies. Package `farewell` has the waits around a close, and `flight` says whether a request may have committed.

The test plays every combination of the inputs that can occur against the promises: a write that may have committed never seems to have failed,
no client stays without its state, and no request gets two errors. It also fails if a rule never decides. It found no breach in the rules that were moved.

A client that is killed by a failover with nothing to lose has a rule of its own, which now ends it. One that has no backend at that moment is ended by its loop,
and does not come to the table: an eviction does not say why it came.
