"""A node is frozen, so PAUSE ALL NODES fails with 55000 and names its server process. The operator ends that process, as known-issues.md advises
for this error, and the order then returns. When the node thaws, the statements that its clients have sent meanwhile commit in the pause.

Cause: pool.HoldUnlessHeard believes any slot with a working own backend, however long ago that last answered, and only a ticker calls it.
After the node's own stop, which pool/pulse.go notices, the gate is open until the next health check has failed.

Shows by chance.
Control: the node is not frozen.
0.4.0 has it too.
Found by a model testing pauses.
"""

import re
import signal

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v text)")
    first, second = site.proxy(server), site.proxy(server)
    clients = [second.wire() for _ in range(2)]
    second.await_merge(lambda: clients[0].must("INSERT INTO t VALUES ('early')"))
    clients[1].must("BEGIN; INSERT INTO t VALUES ('early'); COMMIT")
    server.await_check()
    console = first.wire(database="pgcarpool")
    if not CONTROL:
        second.signal(signal.SIGSTOP)
        refusal = console.query("PAUSE ALL NODES", timeout=60)
        assert refusal.code == "55000"
        for pid in re.findall(r"server process (\d+)", refusal.errors[0]["D"]):
            server.sql(f"SELECT pg_terminate_backend({pid}, 5000)")
    assert (reply := console.query("PAUSE ALL NODES", timeout=60)).ok, reply
    clients[0].send(Query("INSERT INTO t VALUES ('merged')"))
    clients[1].send(Query("BEGIN; INSERT INTO t VALUES ('transaction'); COMMIT"))
    second.signal(signal.SIGCONT)
    replies = [client.read(timeout=2) for client in clients]
    stored = server.sql("SELECT v FROM t WHERE v <> 'early'")
    expect(not stored, f"after PAUSE ALL NODES has returned, {stored} are committed: {replies}")


main(case)
