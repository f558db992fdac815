# `remote_apply` was sought only in the client's text

Case: `wrong-remote-apply-set-by-code-is-not-kept`. Suspected by a model reading the code, and then reproduced.

**How it showed.** A function, a bound parameter or a column gave a transaction that level, while the standby's replay was paused. A skipped row succeeded at once.
So did a commit whose wait was cancelled under `client_min_messages = error`. Seven of nine plays were early. A direct connection is early in all nine, but the promise is stricter.

**Cause.** The barrier's level came from a search for the word in the statement.

**Fix.** The proof reads the value that `synchronous_commit` is given, wherever that happens. One that it cannot tell counts as `remote_apply`, and so does a setting whose name it cannot tell.
So does a possible reset, where the login has that level. Unreadable code counts if the commit may have stopped waiting: after a warning, after the client's cancel, or where warnings are known to be hidden.

**Cost.** None for work that does not name the setting. Verdicts on `set_config('synchronous_commit', $1, ..)` are kept for each value.

**Limit.** Unreadable code that sets the level is not seen within its own transaction, if that only skips a row, or if the same code hides the warning of another's cancel. Both happen with no proxy too.
Judged on paper: to count all such code would make each of its reads wait for replay, and all other barriers behind them, on servers where nobody uses the level.
