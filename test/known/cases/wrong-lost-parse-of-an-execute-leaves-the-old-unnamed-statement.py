"""The link breaks at the unnamed Parse of an EXECUTE, which gets 08001; a Bind behind its Sync runs the client's earlier unnamed insert again.

Control: the Parse is of a COPY, with the same break, and the Bind gets 26000.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")
    relay = site.relay(server)
    node = site.proxy(relay)
    met = 0
    for nth in (1, 2, 3) * 3:  # the write to the server at which the link breaks
        server.sql("DELETE FROM t")
        client, writes = node.wire(), []
        client.must("SET datestyle = german; PREPARE q AS SELECT 1")
        client.execute("INSERT INTO t VALUES (1), (2)")
        time.sleep(0.05)
        relay.inspect = lambda direction, data, writes=writes, nth=nth: direction != "up" or writes.append(1) or len(writes) != nth
        reply = client.send(Parse("COPY t FROM STDIN" if CONTROL else "EXECUTE q"), SYNC).read("ZG", timeout=3)
        relay.inspect = lambda direction, data: True
        if reply.code == "08001":
            met += 1
            again = client.send(Bind(), Execute(), SYNC).read("ZG", timeout=3)
            expect(server.value("SELECT count(*) FROM t") == "2", f"write {nth}: the Bind got {again}, and the table has {server.sql('TABLE t')}")
        client.close()
    if not met:
        raise RuntimeError("no 08001")


main(case)
