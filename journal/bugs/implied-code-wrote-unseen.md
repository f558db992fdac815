# Code that a query only implied wrote unseen

Case: `loss-write-by-a-domain-or-an-implied-operator-is-not-durable`. Found by a model testing failovers.

**How it showed.** With `synchronous_commit` off, a simple `SELECT` or `EXECUTE` wrote through a domain's check or an operator. It succeeded with the standby away, and a failover lost the row.

**Cause.** No raise follows a simple Query, so [the hint](../durable-commits.md) decides whether it may have written, and that follows only names.

**Fix.** Three more routes count:

- A table that is named as a type brings in the domains of its columns. One that is only read still does not.
- `NULLIF`, `IN`, `LIKE` and the like name the operators for which they stand.
- An `EXECUTE` may write if one of its parameters has a type that is not built in.

**Cost.** A few more names are looked up, once. Such an `EXECUTE` takes one more question. At a low level it also takes a barrier if somebody commits meanwhile, and then waits for an absent standby.

**Open.** `loss-write-by-an-operator-class-is-not-durable`: the function by which a type is sorted or hashed has no name in the text. Nor is the level raised for a Bind that no Execute follows, though no statement succeeds there.
Judged on paper: to doubt every simple `SELECT` would close all such gaps, but costs each two round trips, and at a low level makes reads wait for an absent standby.

**Test.** `TestWriteByCodeThatAQueryOnlyImpliesIsDurable` in test/sessions, which failed without the fix.
