"""A pause holds a merged insert for longer than its client's `transaction_timeout`, and the insert is then stored.

Control: there is no pause.
"""

import time

from rig import CONTROL, Query, Skip, expect, main


def case(site):
    if site.version < 17:
        raise Skip("it has no transaction_timeout")
    server = site.postgres()
    server.sql("CREATE TABLE history (n int)")
    node = site.proxy(server)
    console, client = node.wire(database="pgcarpool"), node.wire()
    client.must("SET transaction_timeout = 2000")
    console.must("SHOW VERSION" if CONTROL else "PAUSE")
    client.send(Query("INSERT INTO history VALUES (1)"))
    time.sleep(3)
    console.must("RESUME")
    reply = client.read()
    expect(reply.ok, f"the insert got {reply!r}")


main(case)
