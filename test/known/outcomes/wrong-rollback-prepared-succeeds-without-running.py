"""After PREPARE TRANSACTION loses its backend, the client's ROLLBACK PREPARED reports success, yet the transaction stays prepared.

Control: the link to the database is not cut.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(max_prepared_transactions=2)
    server.sql("CREATE TABLE t (n int)")
    relay = site.relay(server)
    client = site.proxy(relay).wire()
    client.must("BEGIN")
    client.must("INSERT INTO t VALUES (1)")
    relay.inspect = lambda direction, data: CONTROL or direction == "up" or b"PREPARE TRANSACTION\0" not in data
    prepare = client.query("PREPARE TRANSACTION 'one'")
    if prepare.ok != CONTROL or server.sql("SELECT gid FROM pg_prepared_xacts") != [("one",)]:
        raise RuntimeError(f"PREPARE TRANSACTION gave {prepare}")
    rollback = client.query("ROLLBACK PREPARED 'one'")
    left = server.sql("SELECT gid FROM pg_prepared_xacts")
    expect(not (rollback.ok and left), f"ROLLBACK PREPARED gave {rollback}, and {left} is still prepared")


main(case)
