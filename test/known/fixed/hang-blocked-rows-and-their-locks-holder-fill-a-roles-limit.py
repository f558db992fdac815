"""A role has max-role-backends 8. One of its clients holds row locks in a transaction, and twelve others update those rows.
The blocked rows take 7 places and the holder the eighth. An insert of that role into another table then waits as long as the lock lasts.
Directly it is stored at once. The holder being the application itself is the usual case.

Control: the holder is connected directly.
"""

from rig import CONTROL, Query, main, same, until

INSERT = "INSERT INTO other VALUES (1)"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE app LOGIN",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "CREATE TABLE other (n int)",
        "INSERT INTO t SELECT generate_series(0, 12), 0",
        "GRANT ALL ON t, other TO app",
    )
    node = site.proxy(server, "--max-role-backends", 8)
    holder, bystander, crowd = (server if CONTROL else node).wire("app"), node.wire("app"), [node.wire("app") for _ in range(12)]
    bystander.must(INSERT)
    bystander.must("UPDATE t SET n = n + 1 WHERE id = 12")
    holder.must("BEGIN; UPDATE t SET n = 1")
    for key, client in enumerate(crowd):
        client.send(Query(f"UPDATE t SET n = n + 1 WHERE id = {key}"))
    until(lambda: len(server.sql("SELECT FROM pg_locks WHERE NOT granted AND waitstart < now() - interval '0.6 s'")) >= 7, 5)
    same(server.wire("app").query(INSERT).gist, bystander.query(INSERT, 20).gist, "an insert into another table, within 20 s")


main(case)
