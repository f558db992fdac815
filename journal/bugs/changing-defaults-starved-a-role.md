# Changing defaults starved a role

Case: `hang-changing-role-defaults-starve-inserts`. Found by a model in an earlier test of 0.1.0.

**How it showed.** With `ALTER ROLE .. SET` running 20 times a second and the database 20 ms away, an insert waited 30 s and was refused.

**Cause.** A backend that read other defaults than its dial had assumed was always closed, since it may have started with either.

**Fix.** It is kept if its startup parameters already override all that has changed, which they do from the second dial on. A trial login that has met
a change still admits its client, with the defaults that it read, and is then closed.

**Cost.** None. A default that is removed and added during every dial still repeats it.

**Test.** `TestRoleWhoseDefaultsChangeDuringEveryDialIsServed` in test/access.
