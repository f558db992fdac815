"""pg_logical_emit_message and lo_create are revoked from PUBLIC, and the node's own role is a superuser. An insert that DO NOTHING skips gets 08007, with no failure anywhere.

Its session ends too.

Who meets it: contrived: a hardened database.
Control: lo_create is left.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE seen (id int PRIMARY KEY); GRANT ALL ON seen TO app; INSERT INTO seen VALUES (1)")
    for (function,) in server.sql(
        "SELECT oid::regprocedure FROM pg_proc WHERE proname IN ('pg_logical_emit_message'" + ("" if CONTROL else ", 'lo_create'") + ")"
    ):
        server.sql(f"REVOKE ALL ON FUNCTION {function} FROM PUBLIC")

    def answer(endpoint):
        return endpoint.wire("app").execute("INSERT INTO seen VALUES ($1) ON CONFLICT DO NOTHING", 1).gist

    same(answer(server), answer(site.proxy(server)))


main(case)
