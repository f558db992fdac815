"""In a drain, a query of Knex gets 57P01. A stream that the application starts within the next second meets a bare close, and never ends.

A server closes right behind its FATAL, so the pool drops the connection. The client here sends what pg-query-stream does, which waits for a ReadyForQuery.

Who meets it: a rolling restart, with streams on a pool that also runs queries.
Control: the stream is the first request after the signal.
"""

import signal

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, Query, expect, main, until

STREAM = [Parse("SELECT 1"), Bind(portal="C_1"), Describe("P", "C_1"), FLUSH, Execute("C_1", 100), FLUSH, SYNC]


def case(site):
    node = site.proxy(site.postgres())
    client, idle = node.wire(), node.wire()
    client.must("BEGIN")
    node.signal(signal.SIGTERM)
    assert until(lambda: idle.read().code == "57P01", 60)
    client.send(Query("COMMIT"), *([] if CONTROL else [Query("SELECT 2")]), *STREAM)  # at once, so that no delay of this client counts
    assert client.read().ok and (CONTROL or client.read().code == "57P01")
    reply = client.read()
    expect((reply.code, reply.end) == ("57P01", "I"), f"the stream got {reply}")


main(case)
