"""A primary has a synchronous standby, and an asynchronous one at another site. The node confirms a transaction's COMMIT. Before its next health check the first site is lost,
with both its servers. The far standby, which lacks the row, is promoted. The node takes it by itself, and others write there.

Control: the row is merged.
Found by a model testing failovers.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v text)")
    near, far, stream = primary.backup(standby=True), primary.backup(standby=True), site.relay(primary)
    for name, standby, source in ("near", near, primary), ("far", far, stream):
        primary.sql(f"SELECT pg_create_physical_replication_slot('{name}')")
        with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
            file.write(f"primary_conninfo = '{source.url()}&application_name={name}'\nprimary_slot_name = {name}\n")
        standby.start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = 'near'", "SELECT pg_reload_conf()")
    assert until(lambda: primary.sql("SELECT sync_state FROM pg_stat_replication ORDER BY 1") == [("async",), ("sync",)])
    link = site.relay(primary)
    node = site.proxy("postgres://postgres@" + ",".join(f"{HOST}:{host.port}" for host in (link, near, far)) + "/postgres?sslmode=disable")
    client = node.wire()
    node.await_merge(lambda: client.must("INSERT INTO t VALUES ('safe')"))
    client.must("BEGIN; INSERT INTO t VALUES ('safe'); COMMIT")
    for _ in range(2):
        primary.await_check()
    stream.inspect = lambda *_: False
    for sql in ["INSERT INTO t VALUES ('confirmed')"] if CONTROL else ["BEGIN", "INSERT INTO t VALUES ('confirmed')", "COMMIT"]:
        client.must(sql)
    link.inspect = lambda *_: False
    link.cut()
    primary.stop("immediate"), near.stop("immediate"), stream.cut()
    far.promote()
    assert not far.sql("SELECT FROM t WHERE v = 'confirmed'")
    assert until(lambda: far.port in node.taken() or "lacks commits" in node.get("/readyz")[1], 30), node.get("/readyz")
    expect(far.port not in node.taken(), "with no word from the operator, the node has taken a standby that lacks a transaction which it has confirmed")


main(case)
