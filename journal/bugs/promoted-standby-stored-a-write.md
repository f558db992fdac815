# A standby upstream stored writes at a promotion

Case: `wrong-standby-upstream-stores-one-write-after-a-promotion`. Found by a model fixing [promoted-standby-took-writes](promoted-standby-took-writes.md).

**How it showed.** A backend's first insert after the promotion was stored, and its client disconnected.

**Cause.** A backend reports its promotion only after its next statement.

**Fix.** A standby upstream's backends log in with `default_transaction_read_only = on`. A client that overrides that asks to write wherever it can, and gets what it would directly.

**Rejected on paper.** A hidden test ahead of each request would take its snapshot. A hidden `SET` would put it in a transaction block.

**Cost.** `SHOW default_transaction_read_only` gives `on` there, where a standby itself gives `off`.

**Test.** The case, in test/known/fixed.
