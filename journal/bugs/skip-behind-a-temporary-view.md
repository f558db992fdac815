# A skip behind a temporary view did not wait for the standby

Found by a model that read which commits are spared [the barrier](../durable-commits.md).

**How it showed.** A client's temporary view called a function with `DO NOTHING`, and that met a row which the standby lacked. Reading the view succeeded while the standby was away, so a failover would have lost that row.
A temporary table's statement trigger did the same.

**Cause.** With a standby, a commit is spared if nothing has committed and no verdict has a skip. But no proof sees a temporary object. Its definition made the client an owner, which did not count there.

**Fix.** A session notes that it has defined a view, trigger, rule, policy or domain, or has run code that cannot be read. While it also has temporary objects, each statement with a name counts as unreadable code.
What the definition does today is not asked, since its function may be replaced. An owner's objects are not read back, so with a standby named its backend is asked whether it has a temporary schema.

**Not chosen.** Distrusting every owner and every client with a temporary table. Their plain reads would then wait for an absent standby.

**Cost.** With a standby, one round trip where readable work follows unreadable work. A client that does have such objects waits as `hang-dynamic-read-waits-for-an-absent-standby` shows.

**Test.** `TestSkipBehindATemporaryObjectWaitsForTheStandby`.
