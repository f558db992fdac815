# Plain dynamic SQL ended sessions

Cases: `crash-read-of-a-known-setting-ends-session-after-plain-dynamic-sql`, found by a model testing sessions, and `crash-read-of-a-setting-from-a-table-ends-session`.

**How it showed.** A function built `'SELECT' || ' count(*) ..'` in a variable and ran it. Seven of ten callers then got 55000, and lost their sessions, for reading their role's own default of a custom setting.
Once the node knew 1,024 names, connecting again did not help.

**Cause.** [A fix](command-from-a-table-lost-its-setting.md) refused to read a custom setting that a command from a table might have made. The proxy cannot tell such a command from a query that is built in steps.

**Fix.** The refusal is gone. Sparing the settings that have a value would not have been enough: `current_setting('app.x', true)` of an unset name is plain use too, and looks just like a lost setting.

**Cost.** `loss-setting-from-a-table-is-lost-when-pins-are-scarce` is as wide as before: the first read of a lost setting gets NULL or the default, not an error. That takes a `SET` in a table's row, a name that
the node has never met, and scarce pins. The refusal took only dynamic SQL and the last two. The first callers of such a function still take the spare pins.

**Test.** `TestDynamicSQLWithoutAPinLeavesSettingsReadable` in test/sessions, which failed without the fix. It replaces `TestSettingThatMayBeLostIsNotRead`, which expected the refusal.
