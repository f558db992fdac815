# Errors of a transaction were uncertain under exit_on_error

Case: `wrong-misplaced-savepoint-under-exit-on-error-gets-08007`. Its finder is not recorded.

**How it showed.** Under `exit_on_error`, a misplaced `SAVEPOINT`, a write in a read-only transaction or a deadlock got 08007.

**Cause.** The classes 25 and 40 counted as losses of the backend, since some of their codes are always FATAL.

**Fix.** Only those do: the two timeouts, and a conflict with recovery on a standby.
