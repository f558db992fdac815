"""A role joins or leaves the group that may use the first schema of its path. Both that schema and the next have a table t.
A client that connects afterwards read and wrote the table that its role had before, since its backend had worked the path out by then.

Who meets it: PostgreSQL 15 and 16, where a schema's USAGE comes by a group.
Control: the schema's own rights change.
"""

from rig import CONTROL, main, same

SCHEMA = """CREATE ROLE staff; CREATE ROLE app LOGIN IN ROLE staff; CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO staff;
CREATE TABLE app.t (v text DEFAULT 'app'); CREATE TABLE public.t (v text DEFAULT 'public'); GRANT ALL ON app.t, public.t TO app"""
CHANGES = ("REVOKE USAGE ON SCHEMA app FROM staff", "GRANT USAGE ON SCHEMA app TO staff") if CONTROL else ("REVOKE staff FROM app", "GRANT staff TO app")
STATEMENTS = "INSERT INTO t DEFAULT VALUES RETURNING v", "SELECT v FROM t LIMIT 1", "BEGIN; INSERT INTO t DEFAULT VALUES RETURNING v; COMMIT"


def play(server, node):
    crowd = [node.wire("app") for _ in range(10)]
    pinned, listener, writer = (node.wire("app") for _ in range(3))  # who must all outlast the changes
    pinned.must("CREATE TEMP TABLE kept ()"), listener.must("LISTEN news"), writer.must("BEGIN; INSERT INTO t VALUES ('open')")
    for change in CHANGES * 2:
        for client in crowd:
            for sql in STATEMENTS:
                client.must(sql)
        server.sql(change)
        direct, proxied = server.wire("app"), node.wire("app")
        for sql in STATEMENTS * 2:
            same(direct.query(sql).gist, proxied.query(sql).gist, f"after {change}, {sql}")
    pinned.must("TABLE kept"), writer.must("NOTIFY news; COMMIT")
    same([("news", "")], listener.read("A").notifications)


def case(site):
    server = site.postgres(fsync="off")
    server.sql(SCHEMA, "CREATE ROLE proxy LOGIN")
    play(server, site.proxy(server, "--convoy-from", "0"))
    server.sql("REVOKE SELECT ON pg_auth_members FROM PUBLIC")
    play(server, site.proxy(server.url("proxy"), "--convoy-from", "0", "--hba-file", site.write("hba", "host all all all trust\n")))


main(case)
