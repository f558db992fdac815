"""A client's first process ID still ends it through its node, after it has learnt another.

Control: it does not ask again.
"""

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)

    def outcome(endpoint):
        worker = endpoint.wire()
        pid = worker.must("SELECT pg_backend_pid()")[0][0]
        node.console("PAUSE")
        assert until(lambda: not node.console("SHOW PINS"))
        node.console("RESUME")
        if endpoint is node:
            assert until(lambda: not server.sql(f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid}"))
        if not CONTROL:
            worker.must("SELECT pg_backend_pid()")
        return endpoint.value(f"SELECT pg_terminate_backend({pid})"), worker.read(timeout=30).code

    same(outcome(server), outcome(node))


main(case)
