"""A large row that waits for memory behind others for its locked table is not ended by statement_timeout. Directly it would time out at the lock.

Control: there is room for all rows.
"""

from rig import CONTROL, Query, expect, main, until

ROWS = 4


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE document (body text)")
    node = site.proxy(server, "--message-memory-mb", 256 if CONTROL else 1, "--park-timeout", "5m")
    insert = f"INSERT INTO document VALUES ('{'x' * 40_000}')"
    writers, late = [node.wire(timeout=120) for _ in range(ROWS)], node.wire(statement_timeout="1s")
    migration = server.wire()
    migration.must("BEGIN; LOCK document")
    for writer in writers:
        writer.send(Query(insert))
    assert until(lambda: CONTROL or "pgcarpool_message_memory_waiting 2" in node.get("/metrics")[1], 60)
    reply = late.query(insert, timeout=60 if CONTROL else 6)
    expect(reply.code == "57014", f"long after its timeout the row had: {reply}")


main(case)
