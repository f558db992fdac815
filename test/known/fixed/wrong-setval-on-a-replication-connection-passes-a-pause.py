"""After PAUSE has returned, a function that calls `setval` on a `replication=database` connection does not change the sequence."""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(wal_level="logical")
    server.sql("CREATE SEQUENCE s", "CREATE FUNCTION jump() RETURNS bigint LANGUAGE sql AS $$SELECT setval('s', 50)$$")
    node = site.proxy(server)
    client = node.wire() if CONTROL else node.wire(replication="database")
    node.console("PAUSE")
    client.query("SELECT jump()", timeout=3)
    expect(not server.sql("SELECT 1 FROM s WHERE last_value = 50"), "the sequence has changed during the pause")


main(case)
