# A unit sees the row of a suspended insert

Case: `wrong-unit-sees-the-row-of-a-suspended-insert`. Found by a model testing rows that share a batch.

**Cause.** The server does not advance its command counter behind a suspended portal. A flush runs each statement to its end.

**Tried.** Passing the unit through gave the same answer. The node's own Parse of the next statement advances the counter: directly, any Parse or Sync in that place gives the node's answer too, and a Describe does not.
Parsing it ahead of the first statement would take its locks, and raise its errors, too soon. Left to try: passing such a unit through, with all its statements parsed in a transaction before. That was not built.

The time zone from before a reload, which was listed here, is [fixed](merged-write-missed-a-reload.md).
