# A changed password ended a client whose role still had a backend

Case: `wrong-first-select-after-password-change-ends-client`. Found by a model in an earlier test of 0.1.0.

**How it showed.** A client that had only inserted was thrown out by its first `SELECT` after its password had changed.

**Cause.** A backend's use was fixed at its login, so the flush's could not serve a statement, and no other could be opened.

**Fix.** All backends [log in alike](../shared-budget.md#one-kind-of-login), and one changes its use by `DISCARD ALL` and a few settings.

**Cost.** Such a role's clients take turns on the backends that are left.

**Test.** `TestExpiredPasswordThrowsOutNoClient` in test/access.
