# A pooled backend's idle timeout ended a busy client

**Found by** a model testing clients and broken links. Case: `wrong-pooled-backends-idle-timeout-ends-busy-client`.

**Cause.** The server's `idle_session_timeout` ended a pooled backend while a statement was on its way there, and the client got 08007.

**Fix.** A backend that has idled for a quarter of the timeout must answer a Sync before it gets a statement. If it does not, another is
tried, for up to `backend-wait`. And 57P05 now proves that the request did not run. That costs a round trip on a rarely used backend.

**Not taken.** Turning the timeout off on all backends would hide the server's value from `SHOW` and from the proxy, which keeps it for each client.

**Test.** `TestBackendNearItsIdleTimeoutIsRousedFirst` in `test/sessions`.
