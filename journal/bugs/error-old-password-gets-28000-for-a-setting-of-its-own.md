# Any read of a setting was refused beside another client's

Case: `error-old-password-gets-28000-for-a-setting-of-its-own`. Found by a model listing known bugs.

**How it showed.** While the server refused a role's logins, a client got 28000 for `SHOW work_mem`, and for its own custom settings.

**Cause.** Its only backends had had a custom setting that it lacks. The node refused whatever might read any custom setting there.

**Fix.** It refuses only a statement that may tell one of those very names from none. A flush still goes by any.

**Test.** The case, and `leak-settings-name-reaches-others-while-logins-are-refused` for what must stay refused.
