"""A worker has learnt its ID by pg_backend_pid(), and a watchdog terminates that. The worker's next query meets a pause, and its session goes on.

Control: there is no pause.
"""

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()
    node, watchdog = site.proxy(server), server.wire()
    console = node.wire(database="pgcarpool")
    for _ in range(2):
        worker = node.wire()
        pid = worker.must("SELECT pg_backend_pid(), 1")[0][0]
        watchdog.must(f"SELECT pg_terminate_backend({pid}, 60000)")
        CONTROL or console.must("PAUSE")
        worker.send(Query("SELECT 1"))
        CONTROL or console.must("RESUME")
        same("57P01", worker.read().code, "what the terminated client is told")


main(case)
