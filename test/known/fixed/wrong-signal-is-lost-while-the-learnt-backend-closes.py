"""A client asks for pg_backend_pid() where it gets no pin for it (here under a small CONNECTION LIMIT), so its backend is closed behind the answer.
Another at once calls pg_terminate_backend with that ID, as tests of reconnection do. The call gives true, or false with a warning, and the client goes on.

Control: the caller waits until the process has gone, if it is going.
"""

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE one LOGIN", "CREATE ROLE two LOGIN CONNECTION LIMIT 2")

    def survivors(endpoint, user):
        admin, alive = endpoint.wire(), 0
        for _ in range(10):
            worker = endpoint.wire(user)
            pid = worker.must("SELECT pg_backend_pid()")[0][0]
            gone = lambda pid=pid: server.value(f"SELECT count(*) FROM pg_stat_activity WHERE pid = {pid}") == "0"
            if CONTROL and endpoint is not server:
                until(gone, 1)
            admin.must(f"SELECT pg_terminate_backend({pid})")
            until(gone)
            alive += worker.query("SELECT 2").ok
            worker.close()
        return alive

    same(survivors(server, "one"), survivors(site.proxy(server), "two"), "terminated clients of 10 that go on")


main(case)
