"""A table is locked. Many clients of one role prepare a statement on it, and one more runs one. Another role's read of another table is still answered.

Control: none prepares.
"""

from rig import CONTROL, SYNC, Parse, Query, expect, main, until

BUDGET, FOR_CLIENTS = 24, 18


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE locked (v int); CREATE TABLE free (v int); GRANT SELECT ON locked, free TO PUBLIC; CREATE ROLE crowd LOGIN; CREATE ROLE other LOGIN"
    )
    node = site.proxy(server, "--max-backends", BUDGET, "--backend-wait", "20s")
    last, *crowd = (node.wire(user="crowd") for _ in range(30))
    holder, read = server.wire(), "SELECT count(*) FROM locked"
    holder.must("BEGIN; LOCK locked")
    for client in crowd:
        client.send(*([Query(read)] if CONTROL else [Parse(read, "s"), SYNC]))
    assert until(lambda: len(server.sql("SELECT FROM pg_locks WHERE NOT granted")) >= FOR_CLIENTS, 150)
    last.send(Query(read))
    reply = node.wire(user="other", timeout=60).query("SELECT count(*) FROM free")
    expect(reply.ok, f"the read of the free table got {reply}")


main(case)
