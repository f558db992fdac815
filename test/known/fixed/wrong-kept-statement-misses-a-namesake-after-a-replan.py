"""DDL ends all plans, other clients run a shared statement, and then its table gets a namesake. A direct session would plan anew, and find that."""

from rig import Bind, Execute, Parse, main, message, same

RUN = Bind(statement="s") + Execute() + message("S")


def run(client):
    client.send(RUN)
    return client.read().gist


def everywhere(crowd):
    """Runs the statement on as many backends as the crowd has clients."""
    for step in ("BEGIN", run, "COMMIT", ";") * 4:
        for client in crowd:
            run(client) if step is run else client.must(step)


def play(server, endpoint):
    server.sql("DROP TABLE IF EXISTS postgres.t")
    client, *crowd = (endpoint.wire() for _ in range(4))
    for each in client, *crowd:
        each.send(Parse("TABLE t", "s") + message("S"))
        each.read()
        run(each)
    everywhere(crowd)
    server.sql("CREATE SCHEMA unrelated; DROP SCHEMA unrelated")
    everywhere(crowd)
    server.sql("CREATE TABLE postgres.t AS SELECT 'new' AS a")
    return run(client)


def case(site):
    server = site.postgres()
    server.sql("CREATE SCHEMA postgres; CREATE TABLE public.t AS SELECT 'old' AS a")
    same(play(server, server), play(server, site.proxy(server)))


main(case)
