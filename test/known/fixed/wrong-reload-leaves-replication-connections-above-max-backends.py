"""A reload lowers max-backends from 24 to 8 beside six replication connections. It succeeds, and the node stays above 8 for good.

It even opens new backends past the limit. The like reload beside pins is refused, and names the least value.

Who meets it: an ordinary operation; mild, since a server has places of its own for WAL senders.
Control: two replication connections.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE history (step int)")
    node = site.proxy(server, "--config", site.write("node.toml", "max-backends = 24\n"))
    streams = [node.wire(replication="database") for _ in range(2 if CONTROL else 6)]
    site.write("node.toml", "max-backends = 8\n")
    if not (reply := node.wire(database="pgcarpool").query("RELOAD")).ok:
        return f"the reload was refused: {reply}"
    client, observer, held = node.wire(), server.wire(), []
    for _ in range(50):
        client.must("INSERT INTO history VALUES (1)")
        client.must("TABLE history")
        held.append(int(observer.must("SELECT count(*) - 1 FROM pg_stat_activity WHERE client_port > 0")[0][0]))
        time.sleep(0.2)
    expect(min(held[-10:]) <= 8, f"10 s after max-backends became 8, the node holds {held[-1]} connections, {len(streams)} of them for replication")


main(case)
