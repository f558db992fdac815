# A node stayed ready although its check got no backend

Cases: `wrong-readyz-ok-while-no-statement-gets-a-backend`, `wrong-readyz-late-while-logins-wait`. Found by a model in an earlier test of 0.1.0, and
one testing clients and broken links.

**How it showed.** `/readyz` stayed 200 while every statement was refused. And when the primary fell silent during logins, it took twice the promised
6 s to fail.

**Cause.** A health check that got no backend counted as passed. Logins took the places for look-ups, and their dials started no outage when they
timed out.

**Fix.** `/readyz` fails once statements have waited for 5 s and none has been served. A login's first query runs as the proxy's own role, whose
unanswered dial starts an outage.

**Cost.** A node whose backends are all stuck leaves its balancer.

**Test.** `TestNodeIsUnreadyWhileNoStatementGetsABackend` and `TestNodeIsUnreadyOnceItsSilentPrimaryHasFailedALogin` in test/access.
