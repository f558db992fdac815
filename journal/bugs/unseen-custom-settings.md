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

**Since then.** A [new cast](new-cast-lost-its-setting.md) is noticed too.

**Still open.** `loss-setting-made-by-a-definition-that-comes-and-goes`. No snapshot shows a definition that is made, used and dropped within its user's transaction. A custom setting that only it names
cannot be asked for. A built-in one is looked for after any sign of DDL, but a cast or a domain's check gives none. Looking in every scrub would take half a millisecond, and still miss the custom ones.

A spare pin was tried for each client whose scrub finds that a definition in its reach has changed, and the case passed. But a body that has come and gone looks just like one that was deployed again unchanged.
Replacing `RETURN 1` by itself beside six clients left three pinned for good, out of 24 backends, where none had been. Their inserts would no longer merge, and
[spare pins keep locks out](spare-pins-filled-a-limit.md). The fourth client would still lose its setting, so it was not kept.

**Test.** The scripts on computed names, dynamic SQL, triggers and `dblink` in test/sessions/testdata/unmovable.txt, the last six of vanished.txt, and `TestAnEventTriggerComesAndGoes`.
