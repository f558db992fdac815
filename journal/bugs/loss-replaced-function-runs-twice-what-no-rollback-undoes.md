# A replaced function ran twice what no rollback undoes

Case: `loss-replaced-function-runs-twice-what-no-rollback-undoes`. Found by a model testing merged reads and shared plans.

**How it showed.** After a function had gained a `dblink` call, each merged read was logged twice.

**Cause.** A convoy ran the new body on the old proof. Its check showed that, and the reads ran again on the strength of that very proof.

**Fix.** A convoy looks for changes before its first read. A read that has run without a passed check is proved again, and gets 40001 unless it has left nothing. See [nothing-runs-twice](../nothing-runs-twice.md).

**Test.** The case, `TestNothingRunsTwice` and `TestUnconfirmedReadRunsOnce`.
