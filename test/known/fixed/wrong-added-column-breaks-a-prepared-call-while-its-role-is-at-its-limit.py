"""A table gains a column. A prepared SELECT * FROM f(), where f returns its rows, goes on, although its role's clients fill its CONNECTION LIMIT.

Control: the limit has room for one more.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, name):
        server.sql(
            f"CREATE ROLE {name} LOGIN CONNECTION LIMIT {4 if CONTROL else 3}",
            f"CREATE TABLE {name} AS SELECT 1 AS x; GRANT ALL ON {name} TO {name}",
            f"CREATE FUNCTION {name}_rows() RETURNS SETOF {name} LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE {name}; END'",
        )
        clients = [endpoint.wire(name) for _ in range(3)]
        run = Bind(statement="s"), Execute(), SYNC
        assert clients[0].send(Parse(f"SELECT * FROM {name}_rows()", "s"), *run).read().ok
        server.sql(f"ALTER TABLE {name} ADD y int")
        for client in clients:
            client.must(f"BEGIN; TABLE {name}")
        return clients[0].send(*run).read().gist

    same(play(server, "a"), play(site.proxy(server, "--max-backends", 24), "b"))


main(case)
