"""A client binds its unnamed INSERT again after a migration has changed a column from integer to real. Its binary 5 is stored as 7e-45.

Directly a statement keeps the types that its Parse has fixed, so the row has 5. A changed result gets no 0A000 in the same way.

Who meets it: contrived. The Parse must declare no types, come with its first Bind, and pass through; and the client must use it again.
Control: the statement has a name.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

NAME = "add" if CONTROL else ""
ADD = Bind((5).to_bytes(4, "big"), statement=NAME, formats=(1,)) + Execute() + SYNC


def case(site):
    server = site.postgres()

    def stored(endpoint):
        server.sql("DROP TABLE IF EXISTS readings", "CREATE TABLE readings (n integer)")
        client = endpoint.wire()
        client.must("BEGIN")
        client.send(Parse("INSERT INTO readings VALUES ($1)", NAME), ADD).read()
        client.send(Parse("COMMIT", "commit"), Bind(statement="commit"), Execute(), SYNC).read()
        server.sql("ALTER TABLE readings ALTER n TYPE real")
        return client.send(ADD).read().gist, server.sql("TABLE readings")

    same(stored(server), stored(site.proxy(server)), "answer and rows")


main(case)
