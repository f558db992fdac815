# A client without a password was no longer judged

Found by CI, in the case `leak-client-without-a-password-outlasts-a-purge`, which is its test. No release had it.

**Cause.** The fix for [a role that a reload lists](error-role-added-to-backend-password-roles-by-a-reload-keeps-its-old-password.md) joined three tests of "has a secret" into one. But the mark of a client that got in for want of a password counts as no secret in two of them, and must be judged in the third.

**Fix.** The third has its own test again.
