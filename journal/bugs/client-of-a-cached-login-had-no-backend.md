# A client of a cached login had no backend

Case: `wrong-client-of-a-cached-login-has-no-backend`. Found by a model testing the handling of changed passwords.

**How it showed.** With a long `login-cache`, a role's only clients connected a few seconds after its last had left, and stayed idle. When the password changed, they got 28P01.

**Cause.** The trial login's backend is closed 3 s after the last client has left, and a login that is answered from the cache opened none.

**Fix.** A client with a password whose role has no backend gets one at its login, [as a tenant does](tenant-ended-after-password-change.md), unless half the budget is taken.
Where only the proxy checks passwords, it checks once more when that backend is open, so that the time without one hides no purge.

**Cost.** That login waits for a dial. On a node with half its budget taken, the role [may still have no backend](no-backend-for-an-old-password.md).

**Test.** `TestClientOfACachedLoginOutlastsAChangeOfPasswordButNoPurge` in test/access, which failed without the fix.
