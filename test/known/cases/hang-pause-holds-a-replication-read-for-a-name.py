"""On a `replication=database` connection, a read of a table or column with a name such as `hold` or `prepared` counts as a write, and a pause holds it.

Control: the table has another name.
"""

from rig import CONTROL, expect, main

TABLE = "other" if CONTROL else "hold"


def case(site):
    server = site.postgres(wal_level="logical")
    server.sql(f"CREATE TABLE {TABLE} (n int)")
    node = site.proxy(server)
    client = node.wire(replication="database")
    node.console("PAUSE")
    reply = client.query(f"COPY {TABLE} TO STDOUT", timeout=10)
    expect(reply.ok, f"the read got {reply!r}")


main(case)
