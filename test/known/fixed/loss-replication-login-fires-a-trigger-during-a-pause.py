"""A logical replication client that connects during a PAUSE fires its database's login trigger twice, and what that writes is committed.

The trigger keeps a record of logins, as in PostgreSQL's own example. An ordinary client's login is held back for just this reason, and writes nothing.
A CDC tool or subscriber connects again whenever it has lost its link. A move to another cluster relies on the pause, and loses what is written after the copy has caught up.

Who meets it: an ordinary operation, on PostgreSQL 17 or later, with a login trigger that writes.
Control: an ordinary client connects in its place.
"""

import contextlib

from rig import CONTROL, Refused, Skip, expect, main


def case(site):
    if site.version < 17:
        raise Skip("login triggers came with PostgreSQL 17")
    server = site.postgres(wal_level="logical")
    server.sql("CREATE ROLE cdc LOGIN REPLICATION", "CREATE DATABASE shop")
    server.sql(
        "CREATE TABLE logins (who text)",
        "GRANT INSERT ON logins TO PUBLIC",
        "CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO logins VALUES (session_user); END$$",
        "CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()",
        database="shop",
    )
    watcher = server.wire(database="shop")
    node = site.proxy(server, "--backend-wait", "2s")
    node.console("PAUSE")
    watcher.must("TRUNCATE logins")
    with contextlib.suppress(Refused):
        node.wire("cdc", "shop", timeout=5, replication="false" if CONTROL else "database")
    rows = watcher.must("SELECT who, count(*) FROM logins GROUP BY who ORDER BY who")
    expect(not rows, f"these rows were committed during the pause: {rows}")


main(case)
