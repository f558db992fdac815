"""A node that is frozen while one of its upserts waits for a lock then holds that key for good, against all other nodes and direct clients.

It takes a write whose time may decide a conflict, such as the manual's `WHERE state.at < EXCLUDED.at`, on a table whose trigger could raise
a notice. The flush of such a row sends its Sync only after it has read the replies, and nothing ends it meanwhile. A frozen direct client,
whose statement is whole, holds nothing.

Control: the row meets no lock, and the node is frozen at the same point of an ordinary flush, just before its Sync.
Found by a model testing the core with frozen nodes.
"""

import signal
import time

from rig import CONTROL, FLUSH, SYNC, Bind, Execute, Parse, expect, main, until

UPSERT = """INSERT INTO state (device, value, at) VALUES ($1, $2, now())
  ON CONFLICT (device) DO UPDATE SET value = EXCLUDED.value, at = EXCLUDED.at WHERE state.at < EXCLUDED.at"""
HALF_SENT = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'pgcarpool flush' AND backend_xid IS NOT NULL AND wait_event = 'ClientRead'"


def case(site):
    server = site.postgres()
    server.sql(
        """CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz);
        CREATE FUNCTION remark() RETURNS trigger LANGUAGE plpgsql AS
          $$BEGIN IF NEW.value = '' THEN RAISE WARNING 'device % has sent no value', NEW.device; END IF; RETURN NULL; END$$;
        CREATE TRIGGER remark AFTER INSERT OR UPDATE ON state FOR EACH ROW EXECUTE FUNCTION remark()"""
    )
    link = site.relay(server)
    frozen, other = site.proxy(link), site.proxy(server)
    client, rival, holder = frozen.wire(), other.wire(), server.wire()
    for _ in range(3):
        assert client.execute(UPSERT, 1, "old").ok and rival.execute(UPSERT, 1, "old").ok
    site.defer(lambda: frozen.signal(signal.SIGCONT))

    def freeze_at_the_row(direction, data):
        if direction == "up" and b"the-new-value" in data and data.endswith(FLUSH):
            frozen.signal(signal.SIGSTOP)
        return True

    def catch_half_sent():
        if CONTROL:
            link.inspect = freeze_at_the_row
        else:
            holder.must("BEGIN; SELECT FROM state FOR UPDATE")
        client.send(Parse(UPSERT), Bind(1, "the-new-value"), Execute(), SYNC)
        if not CONTROL:
            assert until(lambda: server.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND now() - query_start > '0.6s'"))
            frozen.signal(signal.SIGSTOP)
            holder.must("ROLLBACK")
        if until(lambda: server.sql(HALF_SENT), 3):
            return True
        frozen.signal(signal.SIGCONT)  # it was frozen between two flushes, and held nothing
        client.read()
        return False

    assert any(catch_half_sent() for _ in range(5))

    began = time.monotonic()
    reply = rival.execute(UPSERT, 1, "newer", timeout=25)
    expect(
        reply.ok,
        f"after {time.monotonic() - began:.0f} s another node's upsert of that key has got {reply}; the half-sent flush is still there: {bool(server.sql(HALF_SENT))}",
    )


main(case)
