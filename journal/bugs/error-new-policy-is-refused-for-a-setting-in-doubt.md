# A new policy was refused for a setting in doubt

Found by the test suite.

**How it showed.** After a function had been made, `CREATE POLICY` with `current_setting()` of a new name got 55000.

**Cause.** A fix caused it: the refusal of [settings in doubt](../settings-in-doubt.md) took a definition's mention of a name for a read.

**Fix.** The names in the definitions that a statement makes are taken for new, like those of any later definition.

**Test.** `TestConvoyScripts`, "a read has its client's role and settings".
