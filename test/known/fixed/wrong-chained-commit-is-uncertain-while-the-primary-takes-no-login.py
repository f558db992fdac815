"""In a smart shutdown, `COMMIT AND CHAIN` at a low synchronous_commit is stored and gets 08007. So does `COMMIT; BEGIN`.

Control: a plain COMMIT.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE history (id serial)")
    node = site.proxy(server)
    writers, crowd = [server.wire(), node.wire()], [node.wire() for _ in range(8)]
    for writer in writers:
        writer.must("BEGIN; SET LOCAL synchronous_commit = off; INSERT INTO history VALUES (DEFAULT)")
    server.program("pg_ctl", "stop", "-W", "-m", "smart", "-D", server.data)
    until(lambda: "smart shutdown" in server.log())
    for client in crowd:  # the node would like a further backend for them
        client.send(Query("BEGIN; TABLE history"))
    until(lambda: not node.ready())
    same(*(writer.query("COMMIT" if CONTROL else "COMMIT AND CHAIN").gist for writer in writers))


main(case)
