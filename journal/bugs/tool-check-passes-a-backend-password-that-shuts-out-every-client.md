# `check` passed a source of passwords that did not exist

Case: `tool-check-passes-a-backend-password-that-shuts-out-every-client`. Found by a model trying public bug reports.

**How it showed.** It exited with 0, and the node then refused every client of the role.

**Cause.** `check` never used the source.

**Fix.** It fetches and tries each listed role's password, by the function that a reload uses.

**Test.** The case.
