"""A worker has learnt its ID by pg_backend_pid(), and a watchdog terminates that. Before the node has looked at the backend, backends stop being plenty.
Its session goes on. Here a pause does what a burst of other clients would.

Control: there is no pause.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    node, watchdog = site.proxy(server), server.wire()
    console = node.wire(database="pgcarpool")
    ended = 0
    while ended < 2:
        worker = node.wire()
        pid = worker.must("SELECT pg_backend_pid(), 1")[0][0]
        if not console.must("SHOW PINS") or watchdog.must(f"SELECT pg_terminate_backend({pid})") != [("t",)]:
            continue  # the node was too busy to keep that backend
        CONTROL or console.must("PAUSE")
        reply = worker.query("SELECT 1")
        CONTROL or console.must("RESUME")
        expect(not reply.ok, "the terminated client went on")
        ended += 1


main(case)
