"""120 clients send a few reads each and stop reading, as suspended workers or those behind a stalled link do. Their statements have ended and the
server shows the backends as idle, but the node keeps one for each client, for up to 15 minutes. Other clients of the role get 53300 after 30 s.

Who meets it: a fleet whose machine or link stalls with replies of over 32 KB on their way. It takes as many such clients as the node has
  backends for statements: about 20 with three nodes on a default server, and one with a budget of 3 to 5.
Control: the same clients get as many bytes in replies of 8 KB, which the node holds itself.
Cause: session/output/wide.go, Stream, and output.go, Pass: a reply over 32 KB is written to the client while the backend is leased, and that write
  may block for client-stall-timeout. Nothing bounds the share of backends that stalled clients hold, or ends one when others wait,
  as front/memory does for their memory after 10 s.
Fix to consider: while others wait for a backend, read the rest of a stalled client's reply into the spool and release the backend, or
  disconnect the client after seconds. Count such leases against the Waiter class's half.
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
