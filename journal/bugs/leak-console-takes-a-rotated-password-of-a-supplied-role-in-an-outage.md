# The console took the URL's old password of a supplied role

Case: `leak-console-takes-a-rotated-password-of-a-supplied-role-in-an-outage`. Found by a model testing rights and shared backends.

**How it showed.** In an outage it refused the present password of the node's role, and took the one in the URL.

**Cause.** The dialer read the role's password from `backend-password-dir`, and the console from the URL. Refusals were noted on one way only.

**Fix.** `ConfiguredSecret` asks the source that the dialer uses, and both ways report refusals.

**Test.** The case.
