# `no-merge = true` named a table

**Found by:** a model testing the operator's tools (`tool-no-merge-true-names-a-table`).

**How it showed:** The node started, and merged everything.

**Cause:** Each TOML value is turned into the text of a flag, so `true` became a name. `admin-users`, `hba-file` and `auth-query` took it too.

**Fix:** A truth value, alone or in a list, is refused for any setting that is no switch.

**Test:** `TestErrorsNameTheCause` in internal/operate/config.
