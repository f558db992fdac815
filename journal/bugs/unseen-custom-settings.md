# What unseen code had left was lost, or stayed for others

Cases: `leak-setting-made-by-deferred-trigger-with-execute`, `leak-setting-made-by-view-with-computed-name`, `loss-setting-lost-when-its-function-is-replaced`,
`wrong-other-clients-local-setting-reads-as-empty`, `leak-dblink-connection-stays-when-catalog-is-hidden`. Found by a model's earlier test of sessions.

**How it showed.** A tenant that dynamic SQL or a short-lived definition had set was gone from its client's next row. Other clients read
its name as `''` in place of NULL, or could use a `dblink` connection.

**Cause.** The server cannot list custom settings, and the proxy looked only for the names in definitions that it had followed.

**Fix.** The node searches all of a database's definitions for the custom settings that they make *or read*: a setting matters only where it is
read. Each scrub first tests that none of these has appeared, and after any DDL that no built-in setting has changed either. After dynamic SQL all are read back. After such SQL, an open `dblink` connection pins,
and the backend is closed if the database has an extension that may keep state. So is one whose test has found something unexpected, or that has had a local setting with a computed name.

**Cost.** One more statement in each scrub, if there are such names, and a listing of the settings in a scrub that follows DDL. One pass over six catalogs each minute, and after dynamic SQL that follows DDL.
A login for each backend that is closed.

A name that is in no lasting definition, literal or parameter is [another matter](command-from-a-table-lost-its-setting.md). Closing the backend after
all dynamic SQL was rejected: a trigger with `EXECUTE` would cost a login for each row.

**Still open.** `loss-setting-made-by-a-new-cast`: a new cast gives [no sign](../scrub.md#the-two-signs-kept-apart), so the hint is trusted for up to a minute. The server drops only the cache entry for that pair
of types, and keeps no list of casts as it does [of operators](new-operator-lost-its-setting.md). Verifying casts in every lease was built, and the case passed. But a `SELECT` of an empty table
with its scrub took 2.4 ms in place of 0.7 (medians of 400, one run on a busy machine, with the other trials of that build in it), so it was taken out. A domain that changes and changes back within a transaction goes unseen too.

**Test.** The scripts on computed names, dynamic SQL, triggers and `dblink` in test/sessions/testdata/unmovable.txt, the last six of vanished.txt, and `TestAnEventTriggerComesAndGoes`.
