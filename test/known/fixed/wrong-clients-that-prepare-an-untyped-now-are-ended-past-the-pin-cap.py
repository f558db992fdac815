"""Clients that prepare a statement with an untyped 'now' hang for backend-wait, and are then ended.

Each of 30 clients prepares `... WHERE expires > 'now'`, as a driver's statement cache does. The first take every pin for good, so
that nobody can have an advisory lock or a temporary table. The Parse of each other one waits (30 s by default) while it holds
a backend, succeeds, and is followed by FATAL 53300.

Control: now() in place of 'now'.
"""

from collections import Counter

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE token (id int, expires timestamptz)", "INSERT INTO token VALUES (1, 'infinity')")
    sql = "SELECT id FROM token WHERE id = $1 AND expires > " + ("now()" if CONTROL else "'now'")

    def outcome(endpoint):
        clients = [endpoint.wire() for _ in range(30)]
        for client in clients:
            client.send(Parse(sql, "s"), Describe("S", "s"), SYNC)
        for client in clients:
            client.read()
        uses = Counter(str(client.send(Bind(1, statement="s"), Execute(), SYNC).read().gist) for client in clients)
        return dict(uses), endpoint.wire().query("CREATE TEMP TABLE mine ()").gist

    same(outcome(server), outcome(site.proxy(server, "--max-backends", 24, "--backend-wait", "2s")))


main(case)
