"""`BEGIN; EXECUTE q` in one query, where q's table is no longer on the path. The error and the failed block are right, but BEGIN's tag does not come first.

Who meets it: a client that sends both in one query, and reads the results ahead of the error.
Control: BEGIN is sent by itself.
"""

from rig import CONTROL, main, same


def play(server, end):
    server.sql("TRUNCATE notes")
    client = end.wire(options="-c search_path=home")
    client.must("PREPARE q AS TABLE t")
    client.must("SET search_path = public")
    for _ in range(3):  # the client's next backend is one that has no copy
        end.wire(options="-c search_path=home").must("BEGIN; SELECT 1")
    if CONTROL:
        client.must("BEGIN")
    failure = client.query("EXECUTE q" if CONTROL else "BEGIN; EXECUTE q")
    client.query("INSERT INTO notes VALUES (1)")
    client.query("ROLLBACK")
    return failure.gist, server.sql("TABLE notes")


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE SCHEMA home; CREATE TABLE home.t (v int); CREATE TABLE notes (v int)")
    same(play(server, server), play(server, site.proxy(server)))


main(case)
