# check passed two writable hosts of one cluster

Case: `tool-check-passes-two-writable-hosts-of-one-cluster`. Found by a model following leads.

**How it showed.** Each line said ok beside an old primary that nobody had fenced.

**Cause.** It saw only the host that the search chose.

**Fix.** It logs in at each, and fails if several servers take writes.

**Cost.** A dead host costs it another `connect-timeout`.

**Test.** The case, in test/known/fixed.
