"""A direct pg_terminate_backend ends an idle client by the ID that it has learnt.

Control: the call goes through its node.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")

    def outcome(endpoint):
        worker = endpoint.wire()
        pid = worker.must("SELECT pg_backend_pid()")[0][0]
        ended = endpoint.value(f"SELECT pg_terminate_backend({pid})") if CONTROL else server.value(f"SELECT pg_terminate_backend({pid}, 5000)")
        worker.read(timeout=1)
        return ended, worker.query("INSERT INTO t VALUES (1)").tags

    node = site.proxy(server)
    same(outcome(server), outcome(node))
    idler = node.wire()
    idler.must("SET idle_session_timeout = 1000; SELECT pg_backend_pid()")
    same("57P05", idler.read(timeout=60).code, "the end of an idle client")


main(case)
