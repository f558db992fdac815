# A backend's own timeout was taken for a purge

Case: `wrong-idle-timeout-is-taken-for-a-purge`. Found by a model that tested [the fix which caused it](intruder-wrote-after-the-purge.md).

**How it showed.** After a change of password, one client stopped reading a large result and met `idle_in_transaction_session_timeout`. Other clients with
the older password got 57P01, although nobody had terminated anything.

**Cause.** Any leased backend whose process was gone counted as terminated. The reason was still in its socket, behind the result.

**Fix.** The node first reads what the process has left, and keeps that for the session. A FATAL error other than 57P01 is no loss. Message bounds are
followed from the login on, so an intruder's rows cannot pass for that error. A backend that gives no reason within a second counts as terminated, as before.

**Judged on paper.** The server's `sessions_killed` counter needs an earlier reading for each backend, and counts other roles' terminations too.

**Cost.** Each message's header is looked at twice; this was not timed. Behind a frozen link, a new backend of such a login waits one second more.

**Tests.** `TestTimeoutBehindAnUnreadResultEndsNoOtherClient` and `TestOnlyAFatalErrorThatIsNoTerminationCountsAsExpiry`. With a fixed result of 5.5 MB and no wait
for idle backends to go, the first passed without the fix.
