"""An operator cancels a guarded upsert that waits for a lock. It is not cancelled: it runs again with a new now(), and overwrites a newer write.

The upsert has the manual's `WHERE state.at < EXCLUDED.at`, on a table with a trigger. Both clients get a success, and the older value stays.
Directly the cancelled one gets 57014, and the newer value stays. It needs no operator if the older write returns over 64 KB.

Control: the table has no trigger, so the client gets 57014. The older value is small.
Found by a model testing the core's blocked rows.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until

UPSERT = """INSERT INTO state (device, value, at) VALUES ($1, $2, now())
  ON CONFLICT (device) DO UPDATE SET value = EXCLUDED.value, at = EXCLUDED.at WHERE state.at < EXCLUDED.at"""
WAITING = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND now() - query_start > '0.7s' ORDER BY query_start"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz)")
    if not CONTROL:
        server.sql(
            """CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.value = '' THEN RAISE 'no value'; END IF; RETURN NULL; END$$;
            CREATE TRIGGER vet AFTER INSERT OR UPDATE ON state FOR EACH ROW EXECUTE FUNCTION vet()"""
        )
    node = site.proxy(server)

    def play(endpoint, device, wide):
        upsert = UPSERT + " RETURNING value" * wide
        older, newer, holder = endpoint.wire(), endpoint.wire(), server.wire()
        for client in (older, newer) * 3:
            assert client.execute(upsert, device, "first").ok
        holder.must("BEGIN; SELECT FROM state FOR UPDATE")
        older.send(Parse(upsert), Bind(device, "older" + "." * 70000 * (wide and not CONTROL)), Execute(), SYNC)
        [(pid,)] = until(lambda: server.sql(WAITING))
        newer.send(Parse(upsert), Bind(device, "newer"), Execute(), SYNC)
        assert until(lambda: len(server.sql(WAITING)) == 2)
        if not wide:
            server.sql(f"SELECT pg_cancel_backend({pid})")
            until(lambda: (pid,) not in server.sql(WAITING))
        holder.must("COMMIT")
        answers = [reply.code or reply.tags for reply in (older.read(), newer.read())]
        return server.value(f"SELECT left(value, 5) FROM state WHERE device = {device}"), answers

    for device, wide in enumerate((False, True)):
        direct, proxied = play(server, 2 * device, wide), play(node, 2 * device + 1, wide)
        assert direct[0] == "newer"
        right = proxied == direct or wide and proxied == ("newer", ["40001", direct[1][1]])
        expect(right, f"the stored value, and the older and newer write's answers: direct {direct}, through the proxy {proxied}")


main(case)
