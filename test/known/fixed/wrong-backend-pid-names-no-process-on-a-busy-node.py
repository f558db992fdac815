"""More clients ask for pg_backend_pid() than the node has spare pins. The IDs of the others name no process.

Control: only two ask.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def unlisted(endpoint):
        clients = [endpoint.wire() for _ in range(2 if CONTROL else 10)]
        pids = {client.must("SELECT pg_backend_pid()")[0] for client in clients}
        return len(pids - set(server.sql("SELECT pid FROM pg_stat_activity")))

    same(unlisted(server), unlisted(site.proxy(server, "--max-backends", 24)), "IDs that name no process")


main(case)
