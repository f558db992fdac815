"""SELECT pg_backend_pid() AS pid gives the ID of a backend that the node closes at once, so nothing can cancel or end the client by it.

The node's one working client asks so and starts a long write. A watchdog on the SAME node calls pg_cancel_backend with the ID: false, and the row is stored.
Kin of wrong-lone-pg-backend-pid-names-no-process, whose ID does work through its own node; this one works nowhere.

Who meets it: plain use in autocommit, by any client that names the column.
Control: no alias.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")

    def play(endpoint):
        client, watchdog = endpoint.wire(), endpoint.wire()
        pid = client.must("SELECT pg_backend_pid()" + ("" if CONTROL else " AS pid"))[0][0]
        client.send(Query("INSERT INTO t SELECT 1 FROM pg_sleep(3)"))
        until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        return watchdog.query(f"SELECT pg_cancel_backend({pid})").rows, client.read().gist

    same(play(server), play(site.proxy(server)))


main(case)
