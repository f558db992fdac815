# A timeout begins again when a row passes through

**Open.** Case: `wrong-timeout-begins-again-when-a-row-passes-through`. Found by a model testing fixes to timeouts.

**How it shows.** An insert waits 2 s for a migration that gives its table a trigger, which takes 2 s. It is stored despite a `statement_timeout` of 3 s.

**Cause.** A session sends a row that merging hands back under its client's own settings, whatever time has gone by.

**Reasoned, not tried.** Two fixes were considered, and each would give other wrong answers:

- A lower `statement_timeout` for that transaction. The trigger could read and store it. The node's own statements before the commit would run under it too,
  and could fail an insert that has finished in time.
- A cancel request when the time is up. It may land in the commit, which the server's timeout spares, and there ends the wait for a standby. Its error would also have to be reworded, in the server's language.
