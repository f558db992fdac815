# A console without a password outlived its role

Case: `leak-console-of-a-dropped-role-without-a-password-stays`. Found by a model testing rights.

**How it showed.** After `DROP ROLE` it still ran `PAUSE`.

**Cause.** A console without a secret was never checked again.

**Fix.** Each is, by its stamp, and by a trial login if that has changed. A new role of the same name does not count.

**Cost.** Each command of such a console asks the database first, and waits up to 2 s if that is stalled.

**Test.** The case.
