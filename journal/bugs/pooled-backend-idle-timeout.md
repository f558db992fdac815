# A pooled backend's idle timeout ended a busy client

**Found by** a model testing clients and broken links. Case: `wrong-pooled-backends-idle-timeout-ends-busy-client`.

**Cause.** The server's `idle_session_timeout` ended a pooled backend while a statement was on its way there, and the client got 08007.

**Fix.** A scrub lifts the timeout while the backend is in the pool. One that has had no scrub must answer a Sync before it gets a statement. If it does not, another is
tried, for up to `backend-wait`. And 57P05 now proves that the request did not run. That costs a round trip for each transaction of such a client.

**Test.** `TestPooledBackendOutlastsItsIdleTimeout` in `test/sessions`.
