"""The proxy's role lacks pg_read_all_stats, and a direct client runs transactions of 10 ms without a break. One of two nodes drains and exits
with status 0. Over a minute later, PAUSE ALL NODES fails with 55000, though no transaction is older than 10 ms.

Cause: share.Node.left no longer expires, so the strays' suspects stay until a check happens to see each of them idle.

Shows by chance.
Control: no node leaves.
The fix for a pause behind a new dump caused it. Before that, it ended after a minute, hence the sleep.
Found by a model testing pauses.
"""

import threading
import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v text)", "CREATE ROLE pool LOGIN")
    stays, leaves = (site.proxy(server.url(user="pool"), "--admin-users", "postgres") for _ in range(2))
    server.await_check()

    def work(client):
        while client.query("BEGIN; INSERT INTO t VALUES ('a'); SELECT pg_sleep(.01); COMMIT").ok:
            pass

    time.sleep(5)  # the second node's own wait for orphans
    for _ in range(3):
        threading.Thread(target=work, args=(server.wire(),), daemon=True).start()
    if not CONTROL:
        leaves.process.terminate()
        assert leaves.process.wait() == 0
        time.sleep(65)
    reply = stays.wire(database="pgcarpool").query("PAUSE ALL NODES", timeout=60)
    expect(reply.ok, f"PAUSE ALL NODES gets {reply}")


main(case)
