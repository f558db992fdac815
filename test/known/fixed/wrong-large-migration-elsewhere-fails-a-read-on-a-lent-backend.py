"""A read waits on a lent backend while another database makes so many tables in one commit that each backend forgets all definitions. The read gets 40001.

Control: it makes one.
"""

from rig import CONTROL, Query, expect, main, until

MIGRATION = f"DO $$BEGIN FOR i IN 1..{1 if CONTROL else 500} LOOP EXECUTE format('CREATE TABLE t%s (a int, b int)', i); END LOOP; END$$"
READ = "SELECT count(*) FROM gate"
ZONES = "Asia/Tokyo", "Europe/Oslo", "America/Lima", "Africa/Cairo"


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE gate ()", "CREATE DATABASE other")
    node = site.proxy(server, "--max-backends=4", "--convoy-timeout=0")
    clients, gate = [node.wire(TimeZone=zone) for zone in ZONES], server.wire()
    for client in clients * 2:
        client.must(READ)
    gate.must("BEGIN; LOCK gate")
    clients[0].send(Query(READ))
    until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted AND relation = 'gate'::regclass"))
    server.sql(MIGRATION, database="other")
    gate.must("COMMIT")
    reply = clients[0].read()
    expect(reply.ok, f"the read got {reply}")


main(case)
