"""A client whose commit met a migration of its sequence stays pinned for as long as it idles. A later restart in a PAUSE ends it.

It has only inserted a row and committed, and the migration is long over. New: the released program lets go of the backend, and is right.

Who meets it: a pool's idle connection, after an ordinary migration and then a restart or failover. Meanwhile it takes one of the capped pins.
Control: the migration alters another sequence.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (id serial, n int)", "CREATE SEQUENCE other")
    node = site.proxy(server)
    client = node.wire()
    client.must("BEGIN")
    client.must("INSERT INTO t (n) VALUES (1)")
    migration = server.wire().send(Query(f"ALTER SEQUENCE {'other' if CONTROL else 't_id_seq'} AS bigint; SELECT pg_sleep(0.3)"))
    CONTROL or until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted"))
    client.must("COMMIT")
    migration.read()
    until(lambda: not node.console("SHOW PINS"), 60)
    pins = node.console("SHOW PINS")
    node.console("PAUSE")
    server.stop()
    server.start()
    node.console("RESUME")
    reply = client.query("INSERT INTO t (n) VALUES (2)")
    expect(reply.ok, f"after the migration the pins were {pins}; after the restart an insert got {reply}")


main(case)
