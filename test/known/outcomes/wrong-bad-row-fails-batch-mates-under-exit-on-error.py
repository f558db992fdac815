"""With exit_on_error=on, one client's duplicate key gives 08007 to the clients whose good rows share its batch.

Control: exit_on_error is off.
"""

import collections
import concurrent.futures

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(exit_on_error="off" if CONTROL else "on")
    node = site.proxy(server)
    server.sql("CREATE TABLE account (id int PRIMARY KEY)")

    def play(endpoint):
        def work(worker):
            client, outcomes = endpoint.wire(), collections.Counter()
            for n in range(1, 51):
                reply = client.execute("INSERT INTO account (id) VALUES ($1)", worker and worker * 100 + n)
                outcomes["good" if worker else "bad", reply.code] += 1
                if not reply.ok:
                    client.close()
                    client = endpoint.wire()
            return outcomes

        server.sql("TRUNCATE account", "INSERT INTO account VALUES (0)")
        with concurrent.futures.ThreadPoolExecutor(24) as threads:
            return dict(sum(threads.map(work, range(24)), collections.Counter()))

    same(play(server), play(node), "rows and their errors")


main(case)
