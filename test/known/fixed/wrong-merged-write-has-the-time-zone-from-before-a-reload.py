"""A reload changes the server's TimeZone. Once a direct connection has the new zone, a client's next merged write was still read in the old one, for about half a second.

Control: the client waits until it has been told the new zone.
"""

from rig import CONTROL, main, same, until

INSERT = "INSERT INTO t VALUES ('2030-01-01 00:00') RETURNING extract(epoch FROM at)"


def await_zone(client, zone):
    assert until(lambda: client.must("SHOW TimeZone") == [(zone,)])


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (at timestamptz)")
    direct, proxied = server.wire(), site.proxy(server).wire()
    for zone in ["Asia/Tokyo", "America/Lima"] * 3:
        proxied.must(INSERT)
        server.sql(f"ALTER SYSTEM SET TimeZone = '{zone}'", "SELECT pg_reload_conf()")
        assert until(lambda zone=zone: server.value("SHOW TimeZone") == zone)  # by then the server has signalled all of its backends
        for client in [direct, proxied] if CONTROL else [direct]:
            await_zone(client, zone)
        same(direct.must(INSERT), proxied.must(INSERT), "the stored time")


main(case)
