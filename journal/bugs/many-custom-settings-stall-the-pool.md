# Thousands of custom settings stall other clients

Case: `hang-many-custom-settings-stall-other-clients`. Found by a model testing settings, notifications and cancels.

**How it showed.** One client made 10,000 custom settings, and each statement of another role then waited for about a second.

**Cause.** `Conn.Suits` searches all of a client's settings for each custom name, and the pool calls it under its one lock.

**Open.** The case passes, but that search is still there, and we did not find out why one client no longer shows it. With two such clients, a tenth of
another role's statements waited 1.4 s or more, on 15 and 18. No test covers it.
