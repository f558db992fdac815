"""A clean restart in a PAUSE ends every client, if the statistics were reset just before it.

A script does PAUSE, pg_stat_reset_shared('bgwriter'), restart, RESUME, as one does to judge new checkpoint settings. Idle clients get 57P01.

Control: no reset.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (v int)")
    node = site.proxy(server)
    client, console = node.wire(), node.wire(database="pgcarpool")
    for turn in range(3):  # a check of the primary may fall between the reset and the stop
        client.must("INSERT INTO t VALUES (1)")
        console.must("PAUSE")
        server.sql("SELECT" if CONTROL else "SELECT pg_stat_reset_shared('bgwriter')")
        server.stop()
        server.start()
        console.must("RESUME")
        until(node.ready)
        reply = client.query("INSERT INTO t VALUES (2)")
        expect(reply.ok, f"after a clean restart in a PAUSE, an idle client got {reply}")


main(case)
