"""A statement of pg8000 is refused for want of a backend. Its next statement must get an answer or the close.

pg8000 sends Parse Flush Sync, and then Describe Flush Sync with a Bind Flush behind it, before it reads. If the Describe fails, it never sends the Sync for its Bind.

Control: a backend is free.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, Query, expect, main

LOGIN = {"user": "app", "options": "-c statement_timeout=700"}


def insert(client, value):
    """Returns what the driver has left in its buffer."""
    if not client.send(Parse("INSERT INTO event (n) VALUES ($1)"), FLUSH, SYNC).read().ok:
        raise RuntimeError("the Parse failed")
    if not client.send(Describe("S"), FLUSH, SYNC).read().ok:
        return Bind(value) + FLUSH
    client.send(Bind(value), FLUSH, Execute(), FLUSH, SYNC).read()
    return b""


def next_statement(endpoint):
    client = endpoint.wire(**LOGIN)
    insert(client, 1)
    others = [endpoint.wire(**LOGIN) for _ in range(1 if CONTROL else 8)]
    for other in others:
        other.query("BEGIN; SELECT 2")
    client.send(insert(client, 2), Query("SELECT 2")).read("EC")
    for other in others:
        other.query("ROLLBACK")
    return client.read(timeout=4).end


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE event (n int)", "GRANT ALL ON event TO app")
    end = next_statement(site.proxy(server, "--max-backends", 8))
    expect(end == "I" or not CONTROL and end in ("closed", "reset"), f"the next statement was {end}")


main(case)
