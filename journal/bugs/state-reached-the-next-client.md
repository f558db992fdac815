# A role, tenant or lock reached the next client, or was taken from its owner

Cases: `leak-advisory-lock-taken-in-column-notation`, `leak-isn-weak-reaches-next-client`, `leak-replaced-function-missed-in-long-transaction`,
`leak-role-set-by-prepare-and-execute-in-one-query`, `leak-role-set-through-helper-execute`, `leak-row-security-setting-made-through-helper-execute`,
`leak-set-role-none-reaches-next-client`, `leak-setting-made-by-default-argument`, `leak-setting-made-by-query-that-crosstab-runs`,
`leak-setting-name-built-by-format-is-not-pinned`, `leak-setting-of-same-bytes-in-another-encoding`, `leak-timeout-set-to-its-default-changes-hands`.
Found by models testing sessions and settings.

**How it showed.** The next client of a backend had its last client's state.

**Cause.** A backend was cleaned only when analysis found it dirty, so each gap in the analysis was a leak.

**Fix.** Every lease ends in a [scrub](../scrub.md). At first that read the advisory locks only where the analysis led to one, so a miss
released a lock behind its owner's back, and a setting made it read them always. That setting is gone: they are always read.

**Cost.** When the setting was measured, selects fell from 0.81 of PgBouncer's rate to 0.62, and transactions of one insert from 0.97 to 0.71.

**Test.** `TestNothingLeaksPastABlindHint` and `TestLockOutlastsABlindHint` in internal/session; test/sessions/testdata/routes.txt.
