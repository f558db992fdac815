"""The node's idle backends in one database use up a role's CONNECTION LIMIT, so the role's second client is refused in another.

Control: the role has no limit.
"""

import time

from rig import CONTROL, Refused, main, same

LIMIT = 4


def case(site):
    server = site.postgres()
    server.sql(f"CREATE ROLE app LOGIN CONNECTION LIMIT {-1 if CONTROL else LIMIT}", "CREATE DATABASE shop", "CREATE DATABASE billing")
    node = site.proxy(server)

    def play(endpoint):
        burst = [endpoint.wire("app", "shop") for _ in range(LIMIT)]
        for client in burst:
            client.must("BEGIN; SELECT now()")
        for client in burst:
            client.must("COMMIT")
        for client in burst[1:]:
            client.close()
        time.sleep(5)  # for the closed connections to end
        try:
            return endpoint.sql("SELECT current_database()", user="app", database="billing")
        except Refused as refusal:
            return refusal
        finally:
            burst[0].close()

    same(play(server), play(node), "the second of the role's two clients")


main(case)
