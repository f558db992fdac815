# Held calls with pieced SQL or a rounded variable ran late

Case: loss-held-call-with-pieced-sql-or-a-rounded-variable-is-no-longer-refused

**Found by** a model testing the fixes for late times.

**How it showed.** Behind a pause, readings were skipped and an older state won. 0.4.0 refused these writes.

**Cause.** The new judge of late times caused it. It saw a variable's type only beside a value, read each string alone, and took a column called `epoch` for a keyword.

**Fix.** Each declaration's type counts. Appended strings are also read together, a placeholder may be any table, and a stray `ON CONFLICT` may be any insert's. A quoted word is a name, and so is `epoch` outside `extract`.

**Test.** [The case](../../test/known/fixed/loss-held-call-with-pieced-sql-or-a-rounded-variable-is-no-longer-refused.py), and `internal/plain/testdata/late.sql`.
