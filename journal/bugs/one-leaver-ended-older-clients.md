# One client's leaving ended the others where the server trusts the node

Case: `wrong-one-leaver-ends-older-clients-where-the-server-trusts`. Found by a model testing [the fix that caused it](purge-found-no-backend.md).

**How it showed.** After a change of password, a pinned client left, and all other clients of its role were disconnected.

**Cause.** Its backend was the role's only one. [A second](one-lock-ended-clients-of-an-expired-password.md) was kept only where the server checks passwords.

**Fix.** It is also kept where the node checks them.

**Cost.** One more idle backend for such a role, if it uses only one.

**Test.** `TestPinnedLeaverEndsNoOtherClientAfterAChangeOfPassword` in test/access, which failed without the fix.
