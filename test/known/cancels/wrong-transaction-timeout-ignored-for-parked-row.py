"""A client's transaction_timeout does not end an insert that waits for a locked table: the row waits on, and is stored long after the limit.

Control: the client sets statement_timeout instead.
"""

from rig import CONTROL, Query, Skip, expect, main

INSERT = "INSERT INTO event (note) VALUES ('late')"


def case(site):
    if site.version < 17:
        raise Skip("transaction_timeout came with PostgreSQL 17")
    server = site.postgres()
    server.sql("CREATE TABLE event (note text)")
    node = site.proxy(server)

    def play(endpoint):
        client, locker = endpoint.wire(), server.wire()
        client.must(f"SET {'statement_timeout' if CONTROL else 'transaction_timeout'} = '1s'")
        client.must(INSERT)
        locker.must("BEGIN; TRUNCATE event")
        reply = client.send(Query(INSERT)).read(timeout=4)
        locker.must("COMMIT")
        late = client.read() if reply.end == "silent" else reply
        return reply.code, late.tags, server.value("SELECT count(*) FROM event")

    direct, proxied = play(server), play(node)
    if not direct[0]:
        raise RuntimeError("the timeout did not end a direct insert")
    expect(direct == proxied, f"error within 4 s, tag and rows stored: direct {direct}, through the proxy {proxied}")


main(case)
