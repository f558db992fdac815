# Half a DateStyle misses a reload

**Open.** Case: `wrong-new-jdbc-client-keeps-the-date-order-from-before-a-reload`. Found by a model testing [the fix for reloads](merged-write-missed-a-reload.md). 0.3.0 has it too.

**How it shows.** A reload changes the server's order of dates. A new client that logs in with `DateStyle=ISO`, as JDBC does, still gets the old order, and `'01/02/2003'` is stored as another day. That lasts while an older backend of such clients lives. Once none does, older clients can get the new order, which directly they never do.

**Cause.** The server completes such a value from its configuration when a backend starts, and no reload changes it. The node takes backends with the same startup parameters for alike, and reads a new client's values on one of them.

**Tried,** as logins on 18: completing the value from that of a client who sends none. That is wrong under `ALTER DATABASE .. SET datestyle`, which gave `ISO, DMY` without the parameter and `ISO, MDY` with it. So only a new backend shows the right half.

**Left to try.** Read such a login's values on a new backend, once after each reload, and give the client the whole value as its startup parameter. It was found too late to build that, since it changes every JDBC login on a full server or at a role's limit.

**Way round.** Restart the nodes after such a change, or send dates as `2003-02-01`.
