"""A request may run `EXECUTE` or read `pg_prepared_statements` behind other statements, though a table was missing before it, or behind `SET` and `SET TRANSACTION`.

Control: no table is dropped, and SET TRANSACTION comes first.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, Query, main, same

CREATE = "CREATE TABLE IF NOT EXISTS made (n int)"
SETTING = "" if CONTROL else "SET LOCAL work_mem = '5MB';"


def run(sql):
    return Parse(sql) + Bind() + Execute()


PLAYS = {
    "execute": Query(f"{CREATE}; EXECUTE s"),
    "list": run("SELECT 2") + run("SELECT name FROM pg_prepared_statements") + SYNC,
    "snapshot": Query("BEGIN") + Query(f"{SETTING} SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT FROM pg_prepared_statements"),
}


def case(site):
    server = site.postgres()

    def play(endpoint, request):
        server.sql(CREATE)
        client = endpoint.wire()
        client.send(Parse("TABLE made", "s"), Parse("SELECT 2", "other"), SYNC).read()
        if not CONTROL:
            server.sql("DROP TABLE made")
        reply = client.send(request).read()
        if reply.end == "T":
            reply = client.read()
        client.close()
        return reply.code

    node = site.proxy(server)
    same({name: play(server, request) for name, request in PLAYS.items()}, {name: play(node, request) for name, request in PLAYS.items()})


main(case)
