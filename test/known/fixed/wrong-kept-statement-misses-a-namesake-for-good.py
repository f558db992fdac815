"""A shared statement that others have had planned anew meets its table's namesake: at once if that is made through the node, and else within half a second."""

import time

from rig import SYNC, Bind, Execute, Parse, main, same

LIMIT = 0.5


def everywhere(clients):
    """Runs the statement on as many backends as there are clients."""
    for client in clients:
        client.must("BEGIN")
    answers = [client.send(Bind(statement="s"), Execute(), SYNC).read().gist for client in clients]
    for client in clients:
        client.must("COMMIT")
        client.must(";")
    return answers


def play(server, endpoint, migrator, delay):
    server.sql("DROP TABLE IF EXISTS postgres.t")
    clients = [endpoint.wire() for _ in range(8)]
    for each in clients:
        each.send(Parse("TABLE t", "s"), SYNC).read()
    quiet, crowd = clients[:4], clients[4:]
    for group in quiet, crowd, crowd:
        everywhere(group)
    server.sql("CREATE SCHEMA unrelated; DROP SCHEMA unrelated")
    for _ in range(4):
        everywhere(crowd)
    migrator.sql("CREATE TABLE postgres.t AS SELECT 'new' AS a")
    time.sleep(delay)
    return everywhere(quiet)


def case(site):
    server = site.postgres()
    server.sql("CREATE SCHEMA postgres; CREATE TABLE public.t AS SELECT 'old' AS a")
    node, direct = site.proxy(server), play(server, server, server, 0)
    same(direct, play(server, node, server, LIMIT), "made elsewhere")
    same(direct, play(server, node, node, 0), "made through the node")


main(case)
