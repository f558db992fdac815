"""A client's first process ID still ends it through its node, after a pause and a second question.

Control: it does not ask again.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)

    def outcome(endpoint):
        worker = endpoint.wire()
        pid = worker.must("SELECT pg_backend_pid()")[0][0]
        node.console("PAUSE")
        node.console("RESUME")
        if not CONTROL:
            worker.must("SELECT pg_backend_pid()")
        return endpoint.value(f"SELECT pg_terminate_backend({pid})"), worker.read(timeout=30).code

    same(outcome(server), outcome(node))


main(case)
