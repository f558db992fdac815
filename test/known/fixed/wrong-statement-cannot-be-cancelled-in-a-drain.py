"""A client of a draining node can cancel its statement, also if an older process serves it. New logins are refused meanwhile.

Control: the node does not drain.
"""

import contextlib
import signal

from rig import CONTROL, Query, Refused, expect, main, until


def refuses(node):
    try:
        node.wire().close()
    except Refused as refusal:
        return refusal.args[0].code == "57P03"
    except ConnectionError:
        pass
    return False


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE account AS SELECT 100 AS balance")
    holder = server.wire()
    holder.must("BEGIN; LOCK account")
    for upgraded in False, True:
        node = site.proxy(server, "--drain-timeout", "5m")
        client = node.wire().send(Query("UPDATE account SET balance = 0"))
        assert until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'relation' AND query LIKE 'UPDATE%'"), 60)
        if upgraded:
            node.wire(database="pgcarpool", timeout=120).must("UPGRADE")
        if not CONTROL:
            node.signal(signal.SIGTERM)
            expect(until(lambda node=node: refuses(node), 60), "the draining node does not listen")
        for _ in range(60):  # the port closes for a moment if the older process stalls
            with contextlib.suppress(ConnectionRefusedError):
                client.cancel()
            if (reply := client.read(timeout=1)).errors:
                break
        expect(reply.code == "57014", f"the statement was cancelled while it waited for a lock, and got {reply}")
        client.close()
        expect(CONTROL or node.process.wait(120) == 0, "the drain failed")


main(case)
