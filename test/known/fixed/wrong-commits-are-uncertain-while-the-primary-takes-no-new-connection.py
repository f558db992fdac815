"""In a smart shutdown, commits that have succeeded get 08007 and end their sessions, although every link and backend works.

A smart shutdown (SIGTERM; CloudNativePG begins each stop with one) refuses logins and serves open sessions as ever. So does a
server whose certificate has expired. Once one dial has failed the node counts as down, but it still runs transactions on its
open backends. Each commit that needs a barrier is then stored and reported as uncertain: one under synchronous_commit = off,
or with a DO NOTHING that skips. A plain SELECT of half a second got 08007 too. A direct client gets success.
Each such ending also closes a backend that cannot be replaced, so soon all connected clients wait 30 s for 57P03.

Who meets it: an ordinary operation or fault, for as long as it lasts.
Control: no shutdown is asked for.
"""

from rig import CONTROL, Query, main, same, until

TRANSACTIONS = (
    ("BEGIN", "SET LOCAL synchronous_commit = off", "INSERT INTO history VALUES (DEFAULT)"),
    ("BEGIN", "INSERT INTO history VALUES (DEFAULT)", "INSERT INTO history VALUES (0) ON CONFLICT DO NOTHING"),
)


def begin(endpoint):
    clients = [endpoint.wire() for _ in TRANSACTIONS]
    for client, statements in zip(clients, TRANSACTIONS):
        for sql in statements:
            client.must(sql)
    return clients


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE history (id serial PRIMARY KEY)", "INSERT INTO history VALUES (0)")
    node = site.proxy(server)
    direct, proxied = begin(server), begin(node)
    crowd = [node.wire() for _ in range(8)]

    if not CONTROL:
        server.program("pg_ctl", "stop", "-W", "-m", "smart", "-D", server.data)
        until(lambda: "smart shutdown" in server.log())
    for client in crowd:  # the node would like a further backend for them
        client.send(Query("BEGIN; TABLE history"))
    until(lambda: not node.ready(), 5)

    wanted = [client.query("COMMIT").gist for client in direct]
    count = lambda: int(direct[0].must("SELECT count(*) FROM history")[0][0])
    before, got = count(), [client.query("COMMIT").gist for client in proxied]
    same(wanted, got, f"{count() - before} of {len(proxied)} transactions were stored, and their COMMITs got")


main(case)
