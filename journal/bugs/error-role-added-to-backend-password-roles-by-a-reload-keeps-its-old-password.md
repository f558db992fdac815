# A role that a reload listed kept its clients' password

Case: `error-role-added-to-backend-password-roles-by-a-reload-keeps-its-old-password`. Found by a model trying public bug reports.

**How it showed.** After a rotation and a restart the role's client got 28P01, though its file was right.

**Cause.** The account kept its clients' secret, and the dialer took any login with a secret for a client's trial.

**Fix.** An account knows that its password is supplied, from the reload on and at each dial. It then holds no client's secret, and no client stays or goes by its own.

**Test.** The case, and `TestDrawnRotationsAndReloadsEndNoClient`.
