# A command from a table lost its setting

Cases: `loss-custom-setting-with-computed-name`, and the open `loss-setting-from-a-table-is-lost-when-pins-are-scarce`. Found by a model's earlier test of sessions.

**How it showed.** A function ran `SET app.tenant = ..` from a table's row, and the client's next transaction read NULL.

**Cause.** The server cannot list custom settings, and that name was in no definition, literal or parameter.

**Fix.** Two things, since neither is enough.

- A transaction may have run a command from data if some `EXECUTE` does not begin with a literal command, and no other literal or value in its reach is one.
  Its client then keeps the backend, as long as under a quarter of the pins are taken.
- A node remembers the custom settings that clients read by `SHOW` or `current_setting`, and looks for those too after dynamic SQL. So the first clients,
  which are pinned, teach it the names for all later ones. If the server refuses that look, as for a library's hidden setting, it is repeated without those names.

**Cost.** Those pins, until `DISCARD ALL`. A migration that executes `pg_get_indexdef(..)` takes one too. At first so did `'SELECT' || ..` and a leading comment, as a model
testing the fix found (`wrong-plain-dynamic-sql-pins-for-good`).

**What mending that made worse.** Any literal or value that began with a verb then counted as a command, so `run_hook('create')` took no pin and lost its setting
(`loss-setting-from-a-table-is-lost-if-its-key-is-a-verb`, found by the same model). Now a bare verb counts only right behind `EXECUTE`. Elsewhere a blank or a parenthesis must
follow, if only in the next literal. So `run('ANALYZE')` takes a spare pin.

**Tried and undone.** A client that got no pin was marked, with the names that were looked for. If it later read another custom setting by name, that statement got 55000 and the session ended, so the wrong value was
never used. But [that ended healthy sessions](plain-dynamic-sql-ended-sessions.md).

**Still open.** A client that gets no pin loses a setting whose name the node has not met yet. So does one whose transaction also has a command in a literal,
one whose definition has come and gone, and one whose role [may not read the definition](closed-catalog-lost-a-setting.md).
No function lists or even counts a session's custom settings, so only a pin for each such client is exact, and there are fewer backends than clients. Taking any free pin was built, and the first case passed. But with `max-backends` 10, twelve
clients that ran `SELECT 1` from a table took all four pins, and another's `pg_advisory_lock` got 53300, so it was taken out. It would also only move the loss to the fifth client. `debug_print_parse` would show each command, but also writes it to the server's log.

**Test.** The scripts "a command .." in test/sessions/testdata/unmovable.txt, and `TestSettingThatCannotBeLookedForPinsNobody`.
