"""The 0A000 for a changed result has the server's fields but its source's line, for a read and for a merged insert, and leaves the session as it was."""

from rig import SYNC, Bind, Execute, Parse, main, same

PLAYS = (  # a statement, and its column's new type
    ("TABLE {}", "bigint"),
    ("INSERT INTO {} VALUES (1) RETURNING n", "bigint"),
    ("INSERT INTO {} VALUES (1) RETURNING n", "count"),
)


def case(site):
    server = site.postgres()
    server.sql("CREATE DOMAIN count AS int; CREATE ROLE app LOGIN")

    def play(endpoint, table, statement, retyped):
        server.sql(f"CREATE TABLE {table} (n int); GRANT ALL ON {table} TO app")
        client, run = endpoint.wire(user="app"), (Bind(statement="s"), Execute(), SYNC)
        assert client.send(Parse(statement.format(table), "s"), SYNC).read().ok and client.send(*run).read().ok
        server.sql(f"ALTER TABLE {table} ALTER n TYPE {retyped}")
        errors = [[{k: v for k, v in e.items() if k != "L"} for e in client.send(*run).read().errors] for _ in range(2)]
        return errors, client.must("SELECT name, current_setting('search_path') FROM pg_prepared_statements")

    node = site.proxy(server)
    for number, how in enumerate(PLAYS):
        direct = play(server, f"one{number}", *how)
        assert all(direct[0])
        same(direct, play(node, f"two{number}", *how))

    server.sql("REVOKE ALL ON SCHEMA information_schema FROM PUBLIC")
    same(["0A000"] * 2, [errors[0]["C"] for errors in play(node, "hardened", *PLAYS[0])[0]])


main(case)
