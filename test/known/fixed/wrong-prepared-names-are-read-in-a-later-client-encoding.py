"""A client prepares an insert into a table with a name beyond ASCII, and then changes client_encoding. The statement now fails with 42P01.

Directly the server has converted the text at its Parse. The node keeps the bytes, and parses them again under the new encoding.

Who meets it: contrived. A pooled connection with cached statements changes its encoding, as for an export.
Control: the text also has a string literal.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def insert(endpoint):
    client = endpoint.wire(client_encoding="UTF8")
    note = "'a'" if CONTROL else "NULL"
    client.send(Parse(f"INSERT INTO aufträge (n, note) VALUES ($1, {note})", "s"), SYNC).read()
    client.must("SET client_encoding = LATIN1")
    return client.send(Bind(1, statement="s"), Execute(), SYNC).read().gist


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE aufträge (n int, note text)")
    same(insert(server), insert(site.proxy(server)))


main(case)
