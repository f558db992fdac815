"""The server's DateStyle is changed from MDY to DMY and reloaded. A client that connects afterwards with DateStyle=ISO, as every JDBC client does,
inserts '01/02/2003'. Directly 1 February is stored. Through a node it is told "ISO, MDY", and 2 January is stored, for as long as a backend
from before the reload lives. Once those backends are replaced, a client from before the reload can change to DMY, which directly it never does.

Control: the new client sends no DateStyle.
"""

from rig import CONTROL, main, same, until

INSERT = "INSERT INTO t VALUES ('01/02/2003') RETURNING day"


def case(site):
    server = site.postgres(datestyle="ISO, MDY")
    server.sql("CREATE TABLE t (day date)")
    node = site.proxy(server)
    old, witness = node.wire(DateStyle="ISO"), node.wire()
    old.must(INSERT), old.must("SELECT 1")
    server.sql("ALTER SYSTEM SET datestyle = 'ISO, DMY'", "SELECT pg_reload_conf()")
    if not until(lambda: old.must("SELECT 1") and witness.must(INSERT) == [("2003-02-01",)] and witness.settings["DateStyle"] == "ISO, DMY"):
        raise RuntimeError("the node has not seen the reload")
    login = {} if CONTROL else {"DateStyle": "ISO"}
    direct, proxied = ((client.must(INSERT), client.settings["DateStyle"]) for client in (server.wire(**login), node.wire(**login)))
    same(direct, proxied, "a new client's stored day and DateStyle")


main(case)
