# Blocked rows filled a role's limit

Case: `hang-rows-behind-one-lock-fill-a-roles-limit-and-stop-all-its-tables`. Found by a model testing merged writes.

**How it showed.** Under `max-role-backends`, `max-database-backends` or a `CONNECTION LIMIT`, a crowd behind one row stopped inserts into all other tables, which got 53000.

**Cause.** The share of rows that wait was taken from the node's budget alone.

**Fix.** They also leave one place under each of those limits. Of the server's, a node counts its equal part.
At first they had half, as in the budget. A model testing that found that under a limit of five a table's second blocked row got no backend, and so outlived its timeout: `wrong-second-blocked-row-of-a-limited-role-outlives-its-lock-timeout`.

**Cost.** More of such a crowd wait in the node, and not in the lock's queue.

**Test.** Both cases, the first under all three limits.
