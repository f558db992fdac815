"""A large row that waits for memory behind others for its locked table is ended by a cancel, and is not stored.

Control: there is room for all rows.
"""

from rig import CONTROL, Query, expect, main, until

ROWS = 4


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE document (body text)")
    node = site.proxy(server, "--message-memory-mb", 256 if CONTROL else 1, "--park-timeout", "5m")
    insert = f"INSERT INTO document VALUES ('{'x' * 40_000}')"
    writers, late = [node.wire(timeout=120) for _ in range(ROWS)], node.wire(timeout=120)
    migration = server.wire()
    migration.must("BEGIN; LOCK document")
    for writer in writers:
        writer.send(Query(insert))
    assert until(lambda: CONTROL or "pgcarpool_message_memory_waiting 2" in node.get("/metrics")[1], 60)
    late.send(Query(insert))
    assert until(lambda: CONTROL or "pgcarpool_message_memory_waiting 3" in node.get("/metrics")[1], 60)
    for _ in range(20):
        late.cancel()
        if (reply := late.read(upto="E", timeout=1)).errors:
            break
    expect(reply.code == "57014" and late.read().ok, f"after a cancel the row had: {reply}")
    migration.must("COMMIT")
    stored = sum(writer.read().ok for writer in writers)
    expect(late.must("SELECT count(*) FROM document") == [(str(stored),)], "the cancelled row is stored")


main(case)
