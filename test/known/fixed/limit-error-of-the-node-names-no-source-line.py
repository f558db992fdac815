"""The 0A000 for a changed result comes from the node. It has the server's fields, but for the line in the server's source.

Control: the result stays.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, table):
        server.sql(f"CREATE TABLE {table} (n int)")
        client = endpoint.wire()
        assert client.send(Parse(f"TABLE {table}", "read"), SYNC).read().ok
        server.sql(f"ALTER TABLE {table} ALTER n TYPE {'int' if CONTROL else 'bigint'}")
        return client.send(Bind(statement="read"), Execute(), SYNC).read().errors

    direct = [{field: text for field, text in error.items() if field != "L"} for error in play(server, "one")]
    assert CONTROL or direct
    same(direct, play(site.proxy(server), "two"))


main(case)
