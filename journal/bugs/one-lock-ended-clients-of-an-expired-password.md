# One lock ended the other clients of an expired password

Case: `wrong-one-lock-ends-the-other-clients-of-an-expired-password`. Found by a model testing the operator's tools.

**How it showed.** A quiet role's password had expired. One client took an advisory lock or listened, and every other got 28P01. 0.1.0 served them.

**Cause.** The role had been left a single backend, which that client then kept.

**Fix.** Where the server checks passwords, the backend of a trial login stays until the role has two others. Any other use may still take its place.

**Cost.** One more idle backend for a role that uses only one. With more pins than backends, [the bug remains](no-backend-for-an-old-password.md).

**Test.** `TestRotatedPasswordWithAnotherClientsLock` in test/access, which failed without the fix.
