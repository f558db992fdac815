"""A client that idles behind COMMIT AND CHAIN outlives pg_terminate_backend of its backend, and is told nothing.

Directly the session ends with 57P01. The node opens its transaction again on another backend, so an operator who clears sessions that are idle in a
transaction finds this one back, holding a backend of the pool. New: the released program ends it.

Who meets it: an ordinary operation, with a client that chains. Mild.
Control: the client sends COMMIT and BEGIN apart.
"""

import time

from rig import CONTROL, main, same, until

IDLERS = "FROM pg_stat_activity WHERE state = 'idle in transaction'"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")

    def play(endpoint):
        client = endpoint.wire()
        for sql in ["BEGIN", "INSERT INTO t VALUES (1)", *(["COMMIT", "BEGIN"] if CONTROL else ["COMMIT AND CHAIN"])]:
            client.must(sql)
        until(lambda: server.sql(f"SELECT {IDLERS} AND state_change < now() - interval '1 s'"))
        server.sql(f"SELECT pg_terminate_backend(pid, 5000) {IDLERS}")
        time.sleep(3)
        return len(server.sql(f"SELECT {IDLERS}")), client.query("SELECT 2").code

    same(play(server), play(site.proxy(server)), "the idle transactions, and the client's next error")


main(case)
