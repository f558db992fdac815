# A login ran as the renamed role that it had left

Case: `leak-login-runs-as-the-renamed-role-that-it-has-left`. Found by a model testing the fixes of logins.

**How it showed.** With `-c role=team`, a new client read the tables of the role that had had that name.

**Cause.** Backends are matched by the text of their settings.

**Fix.** The stamp has the names of a role's groups. When a trial shows that a name stands for another role, the login's older backends serve no further lease.

**Tried.** Closing them at any change of memberships took their backends from connected clients whose role had been revoked. Directly those go on.

**Test.** The case.
