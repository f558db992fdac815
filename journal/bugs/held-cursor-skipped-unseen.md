# A held cursor's skipped insert was not waited for

**Found by** a model testing recent fixes. Case: `loss-crash-after-held-cursor-skips-a-row`.

**How it showed.** A `WITH HOLD` cursor called a function with `DO NOTHING`. The commit succeeded, and a crash lost the row that the function had met.

**Cause.** [A fix](hint-decided-what-was-durable.md) spares a transaction its barrier if the server shows, just before the commit, that it has tried no insert. A held cursor runs later, within the commit.

**Fix.** A transaction that has declared a cursor is not spared on that word.

**Cost.** One more commit for a transaction with a cursor that also reaches a `DO NOTHING`.

**Test.** A row of `TestNoSuccessLeavesBeforeItsCommitIsDurable` in `test/sessions`.
