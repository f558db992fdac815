# A mapped client lost its transaction with the node's own login

Case: `error-mapped-client-loses-its-transaction-when-the-nodes-own-login-fails`. Found by a model testing the fixes for roles.

**How it showed.** Its `COMMIT` got FATAL 57P03 within 3 s.

**Cause.** [The look ahead of each request](leak-mapped-client-writes-after-its-membership-is-revoked.md) caused it: that needed a backend of the node's own, and gave up early.

**Fix.** Without one, a backend role asks. A look is repeated for as long as `backend-wait`.

**Test.** The case.
