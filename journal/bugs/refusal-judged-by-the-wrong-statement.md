# A refused request was judged by the wrong statement

**Found by** a model testing faults. Cases: `loss-insert-commits-behind-a-refused-begin-after-a-commit`,
`loss-bind-behind-a-refused-parse-runs-the-earlier-statement`, `wrong-refused-select-after-set-ends-the-session` and
`loss-insert-behind-refused-execute-lands-in-other-schema`. They are gaps in [an earlier fix](statement-behind-a-refusal.md).

**How it showed.** A row behind a refused `BEGIN` outlived the `ROLLBACK`. A Bind behind a refused Parse ran an earlier `DELETE`. A refused
`SELECT` ended its session. A row behind a refused `EXECUTE` of `set_config` went to the last tenant's table.

**Cause.** A refused Parse left the old unnamed statement, and skipped Binds were read as Binds of that. An `EXECUTE` was not followed to
the statement that it names.

**Fix.** A Parse that is refused, or lost with its backend, drops the unnamed statement, as a failed one does on a server. A skipped one
does not, but the Binds behind it are judged by its text. An `EXECUTE` counts what its statement would leave.

**Cost.** A client whose `EXECUTE` of a setting gets no backend must connect again.

**Not done.** A refused request that closes a named statement and parses it anew has its Binds judged by the old text.

**Tests.** `TestRefusalIsJudgedByTheStatementsThatWouldHaveRun` and `TestLostParseLeavesNoUnnamedStatement` in `test/sessions`.
