"""A node is drained while a client with a next statement under way reads an insert's wide reply. The reply is lost in a reset.

Control: the node is not drained.
"""

import signal
import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--drain-delay", "0s")
    server.sql("CREATE TABLE document (id bigserial PRIMARY KEY, body text)")
    client, body = node.wire(), "a" * 1_000_000
    client.send(Query(f"INSERT INTO document (body) VALUES ('{body}') RETURNING body"))
    if not until(lambda: server.value("SELECT count(*) FROM document") == "1"):
        raise RuntimeError("the row was not stored")
    if not CONTROL:
        node.signal(signal.SIGTERM)
    time.sleep(4)  # the client is busy, or its network is slow
    client.send(Query("SELECT 2"))
    time.sleep(0.2)

    reply = client.read()
    expect(reply.ok and reply.rows == [(body,)], f"the row is stored, but its client got {reply.kinds!r} and then {reply.end}")


main(case)
