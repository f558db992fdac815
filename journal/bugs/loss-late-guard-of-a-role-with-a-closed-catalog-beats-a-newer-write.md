# Late guard of a role with a closed catalog beats a newer write

Case: loss-late-guard-of-a-role-with-a-closed-catalog-beats-a-newer-write

Found by a model trying suspected losses.

**How it showed.** A function sets a device's state only WHERE at < now(). Its caller may not read pg_proc. A migration holds the table, more clients wait than the node has backends, and 2 s later a newer state is stored. Directly each call has the time at which it came, so the newer state stays. Through a node the held calls get a late time and overwrite it, with no 40001.

**Cause.** Verdict.TimeMayDecide in internal/plain/late.go judges unread code by the words of the client's own text, and SELECT report(..) has none.

**Fix.** Where no definition can be read, a held call of any function that is not built in is refused. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-late-guard-of-a-role-with-a-closed-catalog-beats-a-newer-write.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
