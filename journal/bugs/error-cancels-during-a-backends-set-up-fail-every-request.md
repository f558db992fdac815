# Cancels during a backend's set-up failed every request

Case: `error-cancels-during-a-backends-set-up-fail-every-request`. Found by a model tracing one failure of `TestCancelsAroundCommit` on an overloaded machine.

**How it showed.** Under a stream of cancels, a `ROLLBACK` outside a block got 57014 for 60 s. With such a stream, 0 of 300 transactions committed through a node, and 292 directly. 150 requests cost 34 to 61 logins.

**Cause.** A cancel that came during a backend's set-up closed that backend, though nothing had run there. The next try needed a new one, whose set-up takes several round trips, and so met the next cancel.

**Fix.** The backend goes back to the pool, as that of a client who leaves does. 249 of 300 then committed, and 150 requests cost one login at most. A cancel still has a longer time in which to hit than directly.

**Test.** The case, and `TestCancelsAroundCommit`, which is unchanged.
