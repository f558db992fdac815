"""A large row that waits for memory behind others for its locked table is not ended by a cancel or by statement_timeout.

Control: there is room for all rows.
"""

from rig import CONTROL, Query, expect, main, until

ROWS = 4


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE document (body text)")
    node = site.proxy(server, "--message-memory-mb", 256 if CONTROL else 1)
    insert = f"INSERT INTO document VALUES ('{'x' * 40_000}')"
    writers, late = [node.wire() for _ in range(ROWS)], node.wire(options="-c statement_timeout=1s")
    migration = server.wire()
    migration.must("BEGIN; LOCK document")
    for writer in writers:
        writer.send(Query(insert))
    until(lambda: CONTROL or "pgcarpool_message_memory_waiting 2" in node.get("/metrics")[1], 60)
    reply = late.query(insert, timeout=8)
    if reply.end == "silent":
        late.cancel()
        reply = late.read(timeout=4)
    expect(reply.code == "57014", f"after its timeout and a cancel the row had: {reply}")


main(case)
