"""A role has a CONNECTION LIMIT of 3. One client has a transaction open, and the two idle backends have had others' custom settings.
Another client's read must not wait for that transaction.

Control: the clients that have left made no custom setting.
Found by a model testing at the limits.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN CONNECTION LIMIT 3", "CREATE TABLE jobs AS SELECT 1 AS id", "GRANT ALL ON jobs TO app")
    node = site.proxy(server)
    sessions = lambda: server.sql("SELECT state FROM pg_stat_activity WHERE usename = 'app' ORDER BY 1")

    def play(endpoint):
        writer, earlier = endpoint.wire(user="app"), [endpoint.wire(user="app") for _ in range(2)]
        writer.must("BEGIN; SELECT id FROM jobs")
        for client in earlier:
            client.must("BEGIN; SELECT id FROM jobs" if CONTROL else "BEGIN; SET LOCAL app.tenant = '7'; SELECT id FROM jobs")
        for client in earlier:
            client.must("COMMIT")
            client.close()
        time.sleep(1)
        reader, sent = endpoint.wire(user="app"), time.monotonic()
        reply = reader.query("SELECT id FROM jobs", timeout=45)
        told = f"{reply} after {time.monotonic() - sent:.1f} s, with the role's sessions {[state for (state,) in sessions()]}"
        reader.close()
        writer.close()
        return reply, told

    direct, _ = play(server)
    until(lambda: not sessions())
    proxied, told = play(node)
    expect(proxied.gist == direct.gist, f"the read got {direct} directly, and through the node {told}")
    return told


main(case)
