# Small differences of writes that stay open

A model testing rows that share a batch found the first. The second was known before.

| Case | Cause | Why it is open |
|---|---|---|
| `wrong-unit-sees-the-row-of-a-suspended-insert` | The server does not advance its command counter behind a suspended portal. A flush runs each statement to its end | Passing the unit through gave the same answer. Most likely the node's own Parse of the next statement advances the counter, and parsing earlier would take its locks too soon |
| `wrong-merged-write-has-the-time-zone-from-before-a-reload` | A row runs under the values that its client was last told, and a flush learns of a reload as it commits | Failing the flush there would waste IDs and replay every row at each reload. Comparing with the backend's own default would never end for a client whose role's default has changed |
