"""A client connects, ALTER ROLE gives its role a time zone, and a reload changes the server's. Directly that client gets the server's new zone.
Once the backends from before the ALTER have gone, a node cannot give it that. It must end the client, and store no other time.

Control: the role gets no time zone.
"""

from rig import CONTROL, main, same, until

INSERT = "INSERT INTO t VALUES ('2030-01-01 00:00') RETURNING extract(epoch FROM at)"


def case(site):
    server = site.postgres(timezone="UTC")
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE t (at timestamptz); GRANT ALL ON t TO app")
    node = site.proxy(server)
    direct, proxied = server.wire(user="app", application_name="direct"), node.wire(user="app")
    if not CONTROL:
        server.sql("ALTER ROLE app SET TimeZone = 'America/Lima'")
    server.sql("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'app' AND application_name <> 'direct'")
    assert until(lambda: proxied.query("SHOW TimeZone").ok)
    server.sql("ALTER SYSTEM SET TimeZone = 'Asia/Tokyo'", "SELECT pg_reload_conf()")
    assert until(lambda: direct.must("SHOW TimeZone") == [("Asia/Tokyo",)])
    shown = until(lambda: (reply := proxied.query("SHOW TimeZone")).rows != [("UTC",)] and reply, 60)
    if not CONTROL and shown and shown.code == "57P01":
        direct, proxied = server.wire(user="app"), node.wire(user="app")
    same(direct.must(INSERT), proxied.must(INSERT), "the stored time")


main(case)
