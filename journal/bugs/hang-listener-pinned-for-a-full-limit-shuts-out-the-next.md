# A pinned listener shut out the next

Case: `hang-listener-pinned-for-a-full-limit-shuts-out-the-next`. Found by a model that read an earlier fix.

**How it showed.** Each statement of the first worker got 53300.

**Cause.** Its `LISTEN` gave the limit's last place to the shared listener.

**Fix.** Where pins leave one place of a limit that the login's clients fit, a listener pins that too.

**Test.** The case.
