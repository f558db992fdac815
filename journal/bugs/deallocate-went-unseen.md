# A `DEALLOCATE` before a failure went unseen

**Found by:** an earlier test of 0.1.0 (the second half of `wrong-unlisten-or-deallocate-in-a-function-goes-unseen`).

**How it showed:** After a function's `DEALLOCATE` and an error, `PREPARE` of that name got 42P05. A last `PREPARE` or `DEALLOCATE` before a
failed commit was missed too.

**Cause:** After a failure the session could not tell a deallocated statement from one that the backend had never been given, so it did not look.

**Fix:** The session knows of each statement whether the backend was given it, and looks after a failure too.

**Test:** Three scripts on `DEALLOCATE` in test/sessions/testdata/plans.txt.
