"""A SAVEPOINT that gets no backend ends the session, so psycopg reports the cause and a closed connection, not a wrong nesting level."""

import psycopg

from rig import expect, main


def case(site):
    node = site.proxy(site.postgres(), "--max-backends", 4, "--backend-wait", "500ms")
    client = psycopg.connect(node.url(), autocommit=True)
    others = [node.wire() for _ in range(4)]
    for other in others:
        other.query("BEGIN; SELECT 2")
    error = None
    try:
        with client.transaction(), client.transaction():
            client.execute("SELECT 2")
    except psycopg.Error as raised:
        error = raised
    assert error, "nothing was refused"
    expect(isinstance(error, psycopg.OperationalError) and "became free" in str(error) and client.closed, f"{error!r}, and closed is {client.closed}")


main(case)
