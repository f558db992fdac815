# Small differences of writes that stay open

A model testing rows that share a batch found the first. The second was known before.

| Case | Cause | Why it is open |
|---|---|---|
| `wrong-unit-sees-the-row-of-a-suspended-insert` | The server does not advance its command counter behind a suspended portal. A flush runs each statement to its end | Passing the unit through gave the same answer. Most likely the node's own Parse of the next statement advances the counter, and parsing earlier would take its locks too soon |
| `wrong-merged-write-has-the-time-zone-from-before-a-reload` | A row runs under the values that its client was last told, and a flush learns of a reload as it commits | Failing the flush there would waste IDs and replay every row at each reload. Comparing with the backend's own default would never end for a client whose role's default has changed |

## An attempt at the time zone

Each flush began with a statement that fails if its backend has read the configuration later than the node knows. That wastes no ID. The rows that had come by then went to their sessions, which followed the reload first.

The case was then right. Of 1,800 writes by 300 clients right after six reloads, 101 still had the old zone, against 911 without it; the cause of those was not traced. But 1,129 rows ran alone, which any reload would cause, whatever it changes.
A burst of replays can outlast its clients' timeouts, and each flush had one more statement. So it was not kept. Left to try: offering such rows to the engine again, in place of replaying them.
