"""A backup is restored, looked at on another port, and restarted in the primary's place. The node misses that commits were lost.

Its clients stay connected across the loss of 200 transactions that the node has seen. A driver that has cached the OID of
a type keeps one that no longer exists, and the client's own acknowledged rows are gone without a sign.

Who meets it: plain use, if the server archives its log and the restore goes back by less than a segment of 16 MB. So does one
whose restored server has written more log than was lost before the node meets it.
Control: the restored server is started in the primary's place at once. The client is then disconnected.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    live = site.postgres(archive_mode="on", archive_command="true")
    live.sql("CREATE TABLE ledger (id serial PRIMARY KEY)")
    restored, node = live.backup(), site.proxy(live)
    client = node.wire()
    client.must("CREATE TYPE mood AS ENUM ('glad')")
    oid = client.must("SELECT 'mood'::regtype::oid")[0][0]
    for _ in range(200):
        client.must("INSERT INTO ledger DEFAULT VALUES")
    time.sleep(2)  # several health checks, which nothing shows

    live.stop()
    if not CONTROL:
        restored.start().sql("TABLE ledger")
        restored.stop()
    restored.port = live.port
    restored.configure()
    restored.start()
    if not until(lambda: "generation=2" in node.log() and node.ready()):
        raise RuntimeError("the node has not found the restored server")

    reply = client.query(f"SELECT count(*), {oid}::regtype FROM ledger")
    expect(not reply.ok, f"the client is still connected; of its 200 rows and its type it finds {reply.rows}")


main(case)
