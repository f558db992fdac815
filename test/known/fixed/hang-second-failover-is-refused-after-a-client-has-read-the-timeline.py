"""If the proxy's role may not read the timeline but a client's role may, one failover makes the node refuse the next, until it is restarted.

The WAL position functions are revoked in the URL's database only, as REVOKE does. In the first failover a busy client's dial finds
the new primary before the health check, and the node notes its timeline. At the next switchover, in a PAUSE, only the node's own login dials.
It is told no timeline, so the true primary is refused for good: "it does not tell its timeline, as the primary did".

Who meets it: a hardened server, and two changes of the primary. A race: it showed in 5 runs of 8. Not seen on f9b920d.
Control: no client runs anything during the first failover. Both then work.
"""

import threading
import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    first = site.postgres()
    first.sql("CREATE ROLE app LOGIN", "CREATE ROLE proxy LOGIN", "CREATE DATABASE shop", "REVOKE EXECUTE ON FUNCTION pg_current_wal_lsn FROM PUBLIC")
    second = first.backup(standby=True).start()
    third = second.backup(standby=True).start()
    node = site.proxy("postgres://proxy@" + ",".join(f"{HOST}:{s.port}" for s in (first, second, third)) + "/postgres?sslmode=disable")
    console, busy = node.wire("proxy", "pgcarpool"), [not CONTROL]

    def work(client):
        while busy[0] and client.query("SELECT now()").ok:
            time.sleep(0.01)

    for _ in range(6):
        threading.Thread(target=work, args=[node.wire("app", "shop")], daemon=True).start()
    second.promote()
    first.stop("immediate")
    assert until(lambda: len(node.taken()) == 2 or "lacks commits" in node.get("/readyz")[1], 60)
    if len(node.taken()) == 1:  # the fence came late, and the node's own barrier has committed on the old primary meanwhile
        console.must(f'USE "{HOST}:{second.port}"')
    assert until(node.ready, 60)
    busy[0] = False

    console.must("PAUSE")
    until(lambda: third.sql("SELECT FROM pg_stat_wal_receiver WHERE received_tli = 2"))
    second.stop()
    third.promote()
    console.must("RESUME")
    expect(until(node.ready, 60), f"after the switchover: {node.get('/readyz')[1]}")


main(case)
