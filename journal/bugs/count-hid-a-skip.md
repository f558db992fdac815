# A count above 0 hid a skip

Found by a model that looked for what else a command's tag decides. It has no case.

**How it showed.** With the standby away, an insert that skipped one row and stored another in an unlogged partition was answered at once.

**Cause.** A count above 0 was taken to show that the commit was logged, and so had waited for the row that it met.

**Fix.** The count is not believed where a partition is unlogged or foreign, or a trigger runs `INSTEAD OF` the write. Elsewhere it is the server's own word that a row was logged, and spares each `DO NOTHING` a second commit.

**Cost.** A barrier for each such statement.

**Test.** `TestSkipBesideAnUnloggedRowWaitsForTheStandby`.
