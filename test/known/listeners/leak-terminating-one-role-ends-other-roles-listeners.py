"""A role terminates its own sessions, and every other role's listening clients are disconnected and lose their notifications.

Control: the other role listens first.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE ROLE guest LOGIN", "CREATE ROLE worker LOGIN")

    def play(endpoint):
        guest, worker = endpoint.wire(user="guest"), endpoint.wire(user="worker")
        for client in (worker, guest) if CONTROL else (guest, worker):
            client.must("LISTEN jobs")
        guest.close()
        server.sql(
            "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'guest' AND pid <> pg_backend_pid()",
            user="guest",
        )
        server.sql("NOTIFY jobs, 'job 1'")
        reply = worker.read(upto="A", timeout=5)
        worker.close()
        return reply.notifications, reply.code

    if (direct := play(server)) != ([("jobs", "job 1")], None):
        raise RuntimeError(f"the direct listener got {direct}")
    same(direct, play(node), "the other role's notifications and error")


main(case)
