"""A driver sends BEGIN with the first statement, as pgJDBC does. When the backend is lost it hears that the row may have been committed.

Control: BEGIN is answered before the insert is sent.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE TABLE payment (id int PRIMARY KEY)")
    rival = server.wire()
    rival.must("BEGIN; INSERT INTO payment VALUES (1)")
    client = node.wire()
    if CONTROL:
        client.must("BEGIN")
    else:
        client.send(Parse("BEGIN"), Bind(), Execute())
    client.send(Parse("INSERT INTO payment VALUES ($1)"), Bind(1), Execute(), SYNC)
    if not until(lambda: server.sql("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE NOT granted")):
        raise RuntimeError("the insert did not wait for its key")
    reply = client.read()
    expect(reply.code in ("57P01", "08006"), f"a transaction that was sent no COMMIT gave {reply}")


main(case)
