# A space in `backend-password-roles` dropped a role

Case: `tool-space-in-backend-password-roles-drops-a-role-in-silence`. Found by a model trying public bug reports.

**How it showed.** With `"app, worker"`, the second role's clients were ended at the next rotation and restart.

**Cause.** The names were compared as they stood.

**Fix.** They are trimmed, as in `own-backend`. A `*`, quotes, or a list within one item are refused.

**Test.** The case, and `TestDrawnRotationsAndReloadsEndNoClient`.
