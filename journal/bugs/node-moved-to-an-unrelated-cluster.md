# A node moved to an unrelated cluster when its own restarted

**How it showed.** `upstream` listed two writable servers of different clusters, and the first restarted. The node moved to the second for good,
and gave out the IDs 1 to 3 a second time. A node that started later used the first. `check` said nothing.

**Cause.** Any writable host would do while the primary was down, unless the node had left its cluster before.

**Fix.** A node changes clusters only in a dial that began within a `PAUSE`, which was already the first step of a move. A node that meets two
writable clusters at its start takes neither, and `check` fails. It stays so until it is restarted: if it tried again, whichever server stopped first would decide.

**Considered.** Letting a lone host's cluster change with no pause, as after `pg_upgrade` on the same port. But a name that points elsewhere
for a moment looks the same, and the node would stay there after direct clients had gone back.

**Cost.** Replacing a cluster with no `PAUSE` leaves its nodes unready until they are paused or restarted. The log says so.

**Left.** A role that may not call `pg_control_system()` cannot tell clusters apart. A host that became writable after the start is taken if the
primary is restarted within a pause; the manual says to keep it read-only until the move.

**Test.** `TestRestartMovesNoNodeToAnUnrelatedCluster` and `TestNodeStartsOnNeitherOfTwoUnrelatedClusters` in test/access.
