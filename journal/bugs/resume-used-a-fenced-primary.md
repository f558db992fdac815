# RESUME let clients write to a fenced primary

Case: `loss-resume-lets-clients-write-to-the-fenced-primary`. Found by a model testing the operator's tools.

**How it showed.** In a quick switchover, a held `BEGIN READ WRITE` committed on the old primary.

**Cause.** `RESUME` handed out kept backends before the next health check.

**Fix.** It checks first, on an open backend and on a new one. If no primary passes, the pause ends and all clients wait as behind a fence. A first try set that
fence without rescheduling the dial under way, and the node never dialled again.

**Cost.** One login for each `RESUME`, and `connect-timeout` if the primary has just fallen silent.

**Test.** `TestNoRowGoesAstrayAndNoClientOutlivesItsRows` in test/access.
