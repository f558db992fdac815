# Idle HTTP connections blocked logins

Case: `hang-idle-http-connections-block-logins`. Found by a model in an earlier test of 0.1.0.

**How it showed.** Idle connections to the HTTP port used up a node's 1,024 open files.

**Cause.** Any number was accepted, and each was kept for two minutes.

**Fix.** There are at most 64. A new one closes the one that has been quiet longest, so `/readyz` still answers.

**Cost.** A scraper may have to connect again.

**Test.** `TestIdleHTTPConnectionsLeaveRoomForClients` in test/operation.
