"""A prepared insert with 16 labels called 'today' and one time 'now' got no pin, and each backend read that time anew.

Control: 15 labels. The client is pinned, and the time stays.
Found by a model filling the node's bounds.
"""

from rig import CONTROL, main, same

LABELS = 15 if CONTROL else 16


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TYPE due AS ENUM ('today', 'later'); CREATE TABLE tasks (due due, at timestamptz)")

    def play(endpoint):
        server.sql("TRUNCATE tasks")
        client, others = endpoint.wire(), []
        client.must("PREPARE plan AS INSERT INTO tasks VALUES " + "('today', NULL), " * LABELS + "('later', 'now')")
        for _ in range(3):
            client.must("EXECUTE plan")
            others.append(endpoint.wire())
            others[-1].must("BEGIN; SELECT 1")  # which takes the backend
        return server.value("SELECT count(DISTINCT at) FROM tasks")

    same(play(server), play(site.proxy(server)), "different times stored")


main(case)
