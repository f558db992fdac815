"""Twenty clients prepare an insert with an untyped 'now' and run it once, as PDO does, and as drivers do after 0A000. All succeed.

Control: they connect directly.
"""

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE events (n int, at timestamptz)")
    target = server if CONTROL else site.proxy(server, "--max-backends", 24)
    clients, codes = [target.wire() for _ in range(20)], []
    for client in clients:
        client.send(Parse("INSERT INTO events VALUES ($1, 'now')", "s"), Describe("S", "s"), SYNC).read()
        codes.append(client.send(Bind(1, statement="s"), Execute(), SYNC).read().code)
    expect(not any(codes), f"first uses got {codes}")


main(case)
