# Flushes without a backend took the share of remote_apply

Case: `hang-role-at-its-limit-stops-all-other-roles-remote-apply-inserts`. Found by a model testing the fix that caused it. It was in no release.

**How it showed.** While one role was at its limit, another role's insert at `remote_apply` got 53000.

**Cause.** A count that bounded such flushes included those that only waited for a backend.

**Fix.** The count is gone, since [the pool keeps them apart](remote-apply-took-all-flush-backends.md). That costs nothing.

**Test.** The case.
