"""An upsert that waits for a row's lock ignores its client's transaction_timeout. It waits for as long as the lock lasts, and is then stored.

It takes a write whose time may decide a conflict, such as the manual's `WHERE state.at < EXCLUDED.at`. One client, with backends to spare.
Directly, and for any other blocked row, the session is ended with 25P04 when the time is up, and nothing is stored.

Control: the time is sent as a parameter, so the blocked row runs in its session.
Found by a model testing the core's blocked rows.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, Skip, main, same

UPSERT = f"""INSERT INTO state (device, value, at) VALUES ($1, $2, {"$3" if CONTROL else "now()"})
  ON CONFLICT (device) DO UPDATE SET value = EXCLUDED.value, at = EXCLUDED.at WHERE state.at < EXCLUDED.at"""


def upsert(device, value, year):
    return Parse(UPSERT) + Bind(device, value, *([f"{year}-01-01"] if CONTROL else [])) + Execute() + SYNC


def case(site):
    if site.version < 17:
        raise Skip("transaction_timeout came with 17")
    server = site.postgres()
    server.sql("CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz)")
    node, holder = site.proxy(server), server.wire()

    def blocked(client, device):
        for year in range(2001, 2004):
            assert client.send(upsert(device, "old", year)).read().ok
        client.must("SET transaction_timeout = '2s'")
        holder.must("BEGIN; SELECT FROM state FOR UPDATE")
        reply = client.send(upsert(device, "new", 2010)).read(timeout=8)
        holder.must("ROLLBACK")
        if reply.end == "silent":
            client.read()
        return reply.code or reply.end, server.value(f"SELECT value FROM state WHERE device = {device}")

    same(blocked(server.wire(), 1), blocked(node.wire(), 2), "the answer within 8 s, and the row once the lock has gone")


main(case)
