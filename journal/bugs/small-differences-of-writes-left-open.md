# Three small differences of writes that stay open

Models testing rows that share a batch found the first two. The third was known before. Only the first had a fix built.

| Case | Cause | Why it is open |
|---|---|---|
| `wrong-unit-sees-the-row-of-a-suspended-insert` | The server does not advance its command counter behind a suspended portal. A flush runs each statement to its end | Passing the unit through gave the same answer. Most likely the node's own Parse of the next statement advances the counter, and parsing earlier would take its locks too soon |
| `wrong-untranslatable-result-lacks-its-row-description` | A lone insert goes in the extended protocol, and its description is dropped at an error before the first row | 22P05 does not say whether the insert or its result raised it. Sending such clients' inserts as simple queries would make more of them uncertain when a backend is lost |
| `wrong-merged-write-has-the-time-zone-from-before-a-reload` | A row runs under the values that its client was last told, and a flush learns of a reload as it commits | Failing the flush there would waste IDs and replay every row at each reload. Comparing with the backend's own default would never end for a client whose role's default has changed |
