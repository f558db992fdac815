"""After going back to the first primary by taking the second out of upstream, a restart with both listed returns to the second.

A switchover is called off by the manual's "take it out of upstream", and rows are confirmed on the first primary. The other host is listed again before it
has been rebuilt. At its next start the node takes that one: confirmed rows are missing, and new ones go to the server that was left.

Control: it goes back while the second host is listed and read-only.
"""

import signal

from rig import CONTROL, HOST, expect, main, until


def case(site):
    def start(*servers, wait=True, use=None):
        hosts = ",".join(f"{HOST}:{server.port}" for server in servers)
        return site.proxy(f"postgres://postgres@{hosts}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/state"}, wait=wait, use=use)

    def stop(node):
        node.signal(signal.SIGTERM)
        node.process.wait()

    first = site.postgres(autovacuum="off")
    first.sql("CREATE TABLE t (v text)")
    second = first.backup(standby=True).start()
    node = start(first, second)
    client = node.wire()
    node.console("PAUSE")
    first.stop()
    second.promote()
    node.console("RESUME")
    client.must("SELECT FROM t")
    stop(node)

    first.start()  # the switchover is called off
    second.sql("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
    node = start(first, second, use=first) if CONTROL else start(first)
    node.sql("INSERT INTO t VALUES ('back')")
    stop(node)

    second.sql("ALTER SYSTEM RESET default_transaction_read_only", "SELECT pg_reload_conf()")
    node = start(first, second, wait=False)
    assert until(lambda: node.ready() or node.awaits_operator(), 60)
    if not node.ready():  # both have been used, so the operator must choose
        node.use(first)
    rows = node.sql("INSERT INTO t VALUES ('later')", "TABLE t")
    expect(len(rows) == 2, f"the node has returned to the server that it had left: its client reads {rows}, and the primary has {first.sql('TABLE t')}")


main(case)
