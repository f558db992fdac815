"""A client of a `standby` upstream keeps trying an insert, and gets 25006. The standby is promoted. For up to two seconds its inserts then
succeed, up to 600 in all, before the node disconnects it. So an upstream that is handed out as read-only writes to the new primary.

Those rows are durable: with synchronous_commit off for the server, the login, the session or the transaction, a crash lost none of them.
A direct connection writes there too, and for ever.
Who meets it: an ordinary fault (a failover), and a client that sends writes to such an upstream.
Control: the standby is not promoted.
"""

import threading
import time

from rig import CONTROL, expect, main


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE t (id int)")
    for _ in range(3):  # a health check may come right behind the promotion
        standby = primary.backup(standby=True).start()
        client = site.proxy(standby, "--standby").wire()
        assert client.query("INSERT INTO t VALUES (0)").code == "25006"
        promotion = threading.Timer(0.5, (lambda: None) if CONTROL else standby.promote)
        promotion.start()
        confirmed, deadline = 0, time.monotonic() + 4
        while time.monotonic() < deadline and (reply := client.query("INSERT INTO t VALUES (1)")).end == "I":
            confirmed += reply.ok
        promotion.join()
        expect(not confirmed, f"the standby upstream confirmed {confirmed} inserts, and the new primary has {standby.value('SELECT count(*) FROM t')} rows")


main(case)
