"""The primary comes back with a new, empty cluster at its address. The proxy's role may not call pg_control_system().
The node takes it without a word, and confirms rows there, although it lacks every commit that the node has seen.

Control: the role may call that function.
Found by a model reading the known issues.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old, empty = site.postgres(), site.postgres()
    for server in old, empty:
        server.sql("CREATE ROLE proxy LOGIN", "CREATE TABLE t (v int)", "GRANT ALL ON t TO proxy")
        if not CONTROL:
            server.sql("REVOKE EXECUTE ON FUNCTION pg_control_system FROM PUBLIC")
    link = site.relay(old)
    node = site.proxy(f"postgres://proxy@{HOST}:{link.port}/postgres?sslmode=disable")
    for _ in range(20):
        node.sql("INSERT INTO t VALUES (1)", user="proxy")
    old.await_check()

    link.target = empty.port
    old.stop("immediate")
    link.cut()
    if not until(lambda: node.count("pgcarpool_primary_generation") == 2 or "PAUSE" in node.get("/readyz")[1], 60):
        raise RuntimeError(f"the node neither moves nor objects: {node.get('/readyz')[1]}")
    expect(node.count("pgcarpool_primary_generation") == 1, "the node has moved to an empty cluster")


main(case)
