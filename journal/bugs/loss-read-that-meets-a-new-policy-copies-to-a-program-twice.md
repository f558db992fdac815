# A read that met a new policy copied to a program twice

Case: loss-read-that-meets-a-new-policy-copies-to-a-program-twice

Found by a model testing the fixes for merged reads.

**How it showed.** A merged read waited for a migration whose policy ran `COPY TO PROGRAM`, and then ran again alone. 0.4.0 did that too.

**Cause.** Only calls of functions counted as what may outlast a rollback.

**Fix.** Any `COPY` counts too, so that read gets 40001 and is not run again.

**Test.** The case.
