# A prepared literal keeps its zone past a GRANT or a DROP

Case: loss-prepared-literal-keeps-its-zone-past-a-grant-or-a-drop

Found by a model trying suspected losses. **It is still open.**

**How it shows.** A prepared statement has a literal time. Another session grants a right or drops an index, and then the client changes its zone. Directly the literal is read in the new zone. Through a node it keeps the old.

**Cause.** The node asks for the server's next transaction ID when the settings change, and counts only catalog rows that are newer. It never sees a row that has gone.

**Tried.** Comparing the versions of the statement's definitions, and reading six more catalogs, mended two other cases and not this one: the DDL precedes that ID, and no proof notices it.

**Weighed, and not built.**

- A digest of those rows at each use would be exact. That is one more query for each use of any statement with a date in it, and a merged insert has no backend to ask on.
- A digest at the first use alone would pass the case. But it cannot tell DDL behind the last use from DDL ahead of it, after which the server keeps the old zone. Any tenant's new schema would then move the times of all long-lived statements, which is the commoner mistake.

The node's answer is the one that a direct client gets if the same DDL comes one use earlier or later.
