"""A varchar(12) column becomes a domain over varchar(12), and a prepared SELECT goes on working, where directly it gets 0A000.

Control: the column becomes varchar(20), which its description shows.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE DOMAIN label AS varchar(12)")

    def outcome(endpoint, table):
        server.sql(f"CREATE TABLE {table} (name varchar(12))")
        client = endpoint.wire()
        assert client.send(Parse(f"SELECT name FROM {table}", "read"), SYNC).read().ok
        server.sql(f"ALTER TABLE {table} ALTER name TYPE {'varchar(20)' if CONTROL else 'label'}")
        return [client.send(Bind(statement="read"), Execute(), SYNC).read().code for _ in range(2)]

    same(outcome(server, "direct"), outcome(site.proxy(server), "proxied"), "errors of two reads")


main(case)
