# Who keeps a transaction block that holds no work

**Problem.** Such a block was recorded in two ways. One that had no backend was a deferred `BEGIN` and its savepoints, in the session.
One that was on a backend, as behind `COMMIT AND CHAIN` or for a pinned client in a pause, was a flag and a `BEGIN` in the link.
A reading of the design found two bugs that followed from that:

- A savepoint behind a chain was in neither record, so a restart in a pause dropped it and kept the transaction.
- The block on a backend was reopened after a loss by two callers. A fix had limited one of them to a pause, so a terminated client could still commit.

Pinning each client that reads `pg_backend_pid()` hid both cases, and left their cause.

**Options.**

| | Result |
|---|---|
| Mend both callers, and add savepoints to the second record | Not built. Two records stay, with their own code for refusals, for the end of a block and for savepoints |
| Roll a chained block back, and defer its `BEGIN` until the next statement | Not built. `now()` could be late without bound, `idle_in_transaction_session_timeout` would never run, and an operator would have nothing to terminate. An older case demands that last |
| The same, but send the `BEGIN` after 100 ms like any other | Not built. A pause would wait for an idle chained client and then end it, which the manual promises not to do |
| One record in the node, and a stand-in on a resting backend | Chosen |

**Design.** Package `txn` has the only record. Behind a chain the node reads the modes and rolls back in one query, ends the lease as after any
transaction, and defers a `BEGIN`. If the client idles, a backend gets a copy of the block, which only runs the server's clock and timers.
The next request goes on in that copy if the node is not paused. Otherwise the copy is rolled back, and the client is served as one that
has no backend. The loss of a copy is overlooked by one rule, and only in a pause.

A pinned client that is refused at the gate now has a stranded block like any other client, so its savepoints, its `ROLLBACK` and the
rules for refusals need no code of their own. The barrier no longer has to take a chained block apart.

**Cost.** A chain was followed by one query of the node's. It is now followed by that and the check, and for a pinned client also by
the reading of its state and a `BEGIN`. This was not timed. In return a client that chains gives up its backend between transactions,
and its proofs are checked at each commit. `now()` in a chained block may be 100 ms late, as behind a `BEGIN`.

**What failed.**

- The first version reopened every block by `BEGIN` with its modes. A failure undoes those, but not the ones that a chain has passed on, so
  a later `ROLLBACK AND CHAIN` fell back to read committed. [An older fix](bugs/rebuilt-chain-lost-its-isolation.md) had met the same, and its test caught this.
  A chained block is now opened by `BEGIN` and `COMMIT AND CHAIN`. The model of `txn` has that rule.
- Savepoints first made the copy the client's real block. A pinned client that made one behind a chain then held up a pause. They now go to the record, and the copy follows.
- The rollback made the server send notifications, which it does only between transactions. A client with its own backend got them one request early. They are held back.

A rollback is safe only if the block is empty. So it is left on its backend if any message but a Close has followed the chain, if
the request has failed or mixes both protocols, or if the server may have read the text otherwise.

**Tests.** `TestBlockIsThatOfADirectClient` plays 2,000 seeded runs against a model of the server's block. `testdata/chains.txt` compares with a real
one. In `TestStatesByFaults` each chained state must outlast a pause, and a restart in one.
