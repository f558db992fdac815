"""A client connects, and ALTER DATABASE adds a default. Once the backends from before have gone, a reload of another setting ended the client with 57P01.

The default hides the server's value from the node's own backends too, so the node reads it in another database.
Control: the default is for the client's role alone.
"""

from rig import CONTROL, expect, main, same, until

OTHERS = "FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() AND application_name <> 'direct'"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    node = site.proxy(server)
    direct, proxied = server.wire(user="app", application_name="direct"), node.wire(user="app")
    server.sql(f"ALTER {'ROLE app' if CONTROL else 'DATABASE postgres'} SET work_mem = '9MB'", f"SELECT pg_terminate_backend(pid, 10000) {OTHERS}")
    assert until(lambda: proxied.query("SHOW work_mem").ok)
    server.sql("ALTER SYSTEM SET TimeZone = 'Asia/Tokyo'", "SELECT pg_reload_conf()")
    assert until(lambda: direct.must("SHOW TimeZone") == [("Asia/Tokyo",)])
    # A new login's zone shows that the node has seen the reload.
    assert until(lambda: node.wire(user="app").settings["TimeZone"] == "Asia/Tokyo", 60, 0.2)
    same(direct.query("SHOW work_mem").gist, proxied.query("SHOW work_mem").gist)

    server.sql("ALTER SYSTEM SET work_mem = '7MB'", "SELECT pg_reload_conf()")
    expect(until(lambda: (reply := proxied.query("SHOW work_mem")).code == "57P01" or reply.rows == [("7MB",)], 60, 0.2), "it keeps the old value")


main(case)
