# A lent client lost its timeout

Case: wrong-lent-client-loses-a-timeout-that-equals-the-servers

**Found by** a model testing rights and shared backends.

**How it showed.** Behind `RESET ALL`, a `SET statement_timeout = 0` was forgotten at the commit.

**Cause.** The value that was read back was compared with the lent backend's reset value, which is not the client's.

**Fix.** No statement that sets or resets a lent setting runs on a lent backend, so those are never read back.

**Test.** [The case](../../test/known/fixed/wrong-lent-client-loses-a-timeout-that-equals-the-servers.py), and `test/sessions/lent_test.go`.
