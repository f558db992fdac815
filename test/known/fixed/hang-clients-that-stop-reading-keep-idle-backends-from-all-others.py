"""120 clients send a few wide reads each and stop reading, as suspended workers do. Another client's transaction must be answered, as it is directly.

Control: the same clients get as many bytes in replies of 8 KB, which the node holds itself.
Found by a model testing at the limits.
"""

import time

from rig import CONTROL, Query, expect, main

CROWD, TOTAL = 120, 12_000_000  # more than a client's socket buffers hold


def case(site):
    server = site.postgres(max_connections=300)
    server.sql("CREATE TABLE users AS SELECT 1 AS id, 'ann' AS name")
    node = site.proxy(server)
    size = 8_000 if CONTROL else 100_000

    def play(endpoint):
        crowd, bystander = [endpoint.wire() for _ in range(CROWD)], endpoint.wire()
        for client in crowd:
            client.send(Query(f"SELECT repeat('x', {size}) FROM users WHERE id = 1") * (TOTAL // size))
        time.sleep(12)
        sent = time.monotonic()
        reply = bystander.query("BEGIN; SELECT name FROM users WHERE id = 1; COMMIT", timeout=45)
        waited = time.monotonic() - sent
        states = dict(server.sql("SELECT state, count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' GROUP BY 1"))
        for client in (*crowd, bystander):
            client.socket.close()
        return reply, waited, states

    (direct, _, _), (proxied, waited, states) = play(server), play(node)
    told = f"another client got {direct} directly, and {proxied} after {waited:.1f} s through the node, whose backends were {states}"
    expect(proxied.gist == direct.gist, told)
    return told


main(case)
