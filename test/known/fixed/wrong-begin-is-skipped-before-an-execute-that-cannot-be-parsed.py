"""`BEGIN; EXECUTE q` in one query, where q's table is no longer on the path. The error was right, but no block had begun, so a later insert was stored.

Who meets it: a client that sends both in one query, and goes on after the error without a ROLLBACK.
Control: BEGIN is sent by itself.
The tags ahead of the error have a case of their own.
"""

from rig import CONTROL, main, same

TEXTS = "BEGIN; EXECUTE q", "START TRANSACTION; EXECUTE q; COMMIT", "SET LOCAL work_mem = 64; BEGIN; EXECUTE q", "EXECUTE q; BEGIN"


def play(server, end, text):
    server.sql("TRUNCATE notes")
    client = end.wire(options="-c search_path=home")
    client.must("PREPARE q AS TABLE t")
    client.must("SET search_path = public")
    others = [end.wire(options="-c search_path=home") for _ in range(3)]
    for other in others:  # the client's next backend is one that has no copy
        other.must("BEGIN; SELECT 1")
    if CONTROL:
        client.must("BEGIN")
    failure = client.query("EXECUTE q" if CONTROL else text)
    insert = client.query("INSERT INTO notes VALUES (1)")
    client.query("ROLLBACK")
    for other in others:
        other.must("ROLLBACK")
    return failure.gist[2:], insert.gist, client.query("SELECT 2").gist, server.sql("TABLE notes")


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE SCHEMA home; CREATE TABLE home.t (v int); CREATE TABLE notes (v int)")
    node = site.proxy(server)
    for text in TEXTS:
        same(play(server, server, text), play(server, node, text), text)


main(case)
