"""While the synchronous standby is away, a plain SELECT of a client in own-backend is answered, though something has committed while it ran.

Control: the role is not in own-backend.
Found by a model testing own-backend under faults.
"""

from rig import CONTROL, Query, expect, main, until

READ = "SELECT count(*) FROM orders"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE legacy LOGIN; CREATE TABLE orders (note text); CREATE TABLE other (note text); GRANT SELECT ON orders TO legacy")
    standby = server.backup(standby=True).start()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: server.sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(server, *([] if CONTROL else ["--own-backend", "legacy"]))
    direct, proxied = server.wire(user="legacy"), node.wire(user="legacy")
    for client in (direct, proxied, proxied):
        client.must("SET statement_timeout = '60s'")
        client.must(READ)

    gate = server.wire()  # it only makes the reads last, and writes nothing
    gate.must("BEGIN; LOCK orders")
    direct.send(Query(READ))
    proxied.send(Query(READ))
    assert until(lambda: server.value("SELECT count(*) FROM pg_locks WHERE NOT granted") == "2")
    server.sql("INSERT INTO other VALUES ('confirmed by the standby')")
    standby.stop()
    gate.must("ROLLBACK")

    assert direct.read().ok
    reply = proxied.read(timeout=20)
    if not reply.ok:
        standby.start()
        expect(False, f"the direct read was answered at once. This one was {reply.end} for 20 s, and once the standby was back it got {proxied.read()}")


main(case)
