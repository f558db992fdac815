"""A function emits a non-transactional logical message. Someone analyzed an unrelated table, and one call's message reached the slot twice.

Control: no ANALYZE.
Found by a model testing merged reads and shared plans.
"""

from rig import CONTROL, expect, main, same


def case(site):
    server = site.postgres(autovacuum="off", wal_level="logical")
    server.sql(
        "CREATE TABLE unrelated (n int)",
        "CREATE FUNCTION publish(event text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN PERFORM pg_logical_emit_message(false, 'outbox', event); RETURN true; END$$",
        "SELECT pg_create_logical_replication_slot('outbox', 'test_decoding')",
    )
    admin = server.wire()

    def play(endpoint):
        one, other, sent = endpoint.wire(), endpoint.wire(), 0
        for _ in range(3):
            for n, client in enumerate((one, other) * 4 + (one,)):
                if n == 8 and not CONTROL:
                    admin.must("INSERT INTO unrelated VALUES (1); ANALYZE unrelated")
                sent += 1
                expect(client.execute("SELECT publish($1)", f"event {sent}").ok, "a call failed")
        admin.must("INSERT INTO unrelated VALUES (1)")  # which flushes the log
        return admin.must(
            "SELECT split_part(data, 'content:', 2), count(*) FROM pg_logical_slot_get_changes('outbox', NULL, NULL) "
            "WHERE data LIKE 'message:%' GROUP BY 1 HAVING count(*) > 1 ORDER BY 1"
        )

    same(play(server), play(site.proxy(server)), "events that the slot has more than once")


main(case)
