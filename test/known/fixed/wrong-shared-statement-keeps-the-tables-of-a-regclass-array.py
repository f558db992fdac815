"""After two tables are swapped by renaming, a new client's statement with a '{..}'::regclass[] literal still means the old table.

    SELECT relname FROM pg_class WHERE oid = ANY ('{prices,stock}'::regclass[])

Directly a new connection finds `prices`. Through a node it gets `prices_old`, for as long as older clients keep the statement busy.

Control: the same list as ARRAY['prices', 'stock']::regclass[].
Found by a model reading the code against PostgreSQL's source.
"""

import time

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, expect, main

TABLES = "ARRAY['prices', 'stock']" if CONTROL else "'{prices,stock}'"
READ = f"SELECT relname FROM pg_class WHERE oid = ANY ({TABLES}::regclass[]) ORDER BY 1"


def connect(endpoint, n):
    clients = [endpoint.wire() for _ in range(n)]
    for client in clients:
        assert client.send(Parse(READ, "q"), Describe("S", "q"), SYNC).read().ok
    return clients


def read(clients):
    for client in clients:
        client.must("BEGIN")
    answers = [client.send(Bind(statement="q"), Execute(), SYNC).read().rows for client in clients]
    for client in clients:
        client.must("COMMIT")
    time.sleep(0.05)
    return answers


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE prices ()", "CREATE TABLE stock ()", "CREATE TABLE prices_new ()")
    node = site.proxy(server)
    old = connect(node, 6)
    for _ in range(24):
        read(old)
    server.sql("ALTER TABLE prices RENAME TO prices_old; ALTER TABLE prices_new RENAME TO prices")
    right, answers = read(connect(server, 1))[0], []
    for _ in range(10):
        new = connect(node, 6)
        read(old)
        answers += read(new)
    wrong = [answer for answer in answers if answer != right]
    expect(not wrong, f"{len(wrong)} of {len(answers)} new clients got {wrong[-1:]}; directly {right}")


main(case)
