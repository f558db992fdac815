# A unit sees the row of a suspended insert

Case: `wrong-unit-sees-the-row-of-a-suspended-insert`. Found by a model testing rows that share a batch.

**Cause.** The server does not advance its command counter behind a suspended portal. A flush runs each statement to its end.

**Tried.** Passing the unit through gave the same answer. Most likely the node's own Parse of the next statement advances the counter, and parsing earlier would take its locks too soon.

The time zone from before a reload, which was listed here, is [fixed](merged-write-missed-a-reload.md).
