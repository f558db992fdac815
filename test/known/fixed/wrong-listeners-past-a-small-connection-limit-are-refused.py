"""Three nodes, and a role with CONNECTION LIMIT 3. Four clients of one node only LISTEN, and a fifth inserts. They used to need two backends.
Now each listener pins its own, so the last LISTEN and the insert get 53300.

Promise: backends.md, "A role or database has a CONNECTION LIMIT: its clients share the backends that it gets"; security.md, "counts backends, not clients".
A direct connection would refuse these clients, so the case expects no error instead of comparing.
Cause: session.listensAlone (internal/session/unshared.go) and pool.HasOnePlace. To leave one place for a listener's statements, each
listener takes a place, also one that sends no statement, and even where the other nodes hold none of the role's.
Control: a limit of 4, which is still fewer than the clients.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(f"CREATE ROLE app LOGIN CONNECTION LIMIT {4 if CONTROL else 3}", "CREATE TABLE t (v int)", "GRANT ALL ON t TO app")
    node = [site.proxy(server, "--backend-wait", "10s", "--park-timeout", "10s") for _ in range(3)][-1]  # the last has seen the others
    clients = [node.wire("app") for _ in range(5)]
    codes = [client.query("LISTEN jobs").code for client in clients[:4]] + [clients[4].query("INSERT INTO t VALUES (1)").code]
    same([None] * 5, codes, "errors of four LISTENs and an insert (expected, not direct)")


main(case)
