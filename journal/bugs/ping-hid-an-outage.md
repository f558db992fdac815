# A ping hid an outage

Case: `wrong-ping-succeeds-on-node-cut-off-from-database`. Found by a model testing clients and broken links.

**How it showed.** A node that was cut off from the database went on answering `SELECT 1`. So applications' pools kept their
connections to it, on which every real statement waited 30 s and failed.

**Cause.** The node answered pings and empty queries itself, whatever it knew of the primary.

**Fix.** During an outage they wait for a backend like any statement, and then fail.

**Cost.** One turn of the pool's lock for each ping.

**Test.** `TestPingFailsWhileNoPrimaryAnswers` in test/access.
