"""Under a role's CONNECTION LIMIT of five for each node, one node's link breaks for a moment. Its clients then get no backend again while the other node is busy.

The busy node takes the freed places at once, and gives up only those that are spare. So the first node's insert waits for 30 s and gets 53000.
That lasts for as long as the other node's load does.

Who meets it: several nodes and a role or database with a CONNECTION LIMIT that one node's load can fill, after any cut, terminate, restart or failover.
With a limit of 15 on three nodes, the record had 206 such refusals in 100 s of short faults.
Control: the link does not break, so the node keeps the backend that it has.
Cause: `spare` in internal/upstream/pool/ledger/keep.go applies a node's share of a limit only to backends that have been idle for 3 s.
A node that the server refuses has no way to make a busy one yield, as it has for max_connections by its claim in the census.
Fix to consider: treat each limit like the server's own: show in the census who waits for it, and have a node above its share close backends as they come back.
Found by a model checking a record of clients under faults.
"""

import threading
import time

from rig import CONTROL, expect, main

INSERT = "INSERT INTO ledger VALUES ('paid')"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN CONNECTION LIMIT 10", "CREATE TABLE ledger (entry text)", "GRANT ALL ON ledger TO app")
    link = site.relay(server)
    busy, other = site.proxy(server), site.proxy(link)
    client, done = other.wire("app"), []
    client.must(INSERT)

    def work(worker):
        while worker.query(f"BEGIN; {INSERT}; SELECT pg_sleep(0.01); COMMIT").ok:
            done.append(1)

    for worker in [busy.wire("app") for _ in range(30)]:
        threading.Thread(target=work, args=(worker,), daemon=True).start()
    time.sleep(2)
    client.must(INSERT)
    if not CONTROL:
        link.cut()
    time.sleep(3)
    began, before, reply = time.monotonic(), len(done), client.query(INSERT, timeout=45)
    waited = time.monotonic() - began
    expect(
        reply.ok and waited < 10, f"3 s after the cut an insert waited {waited:.0f} s, and got {reply}; the other node ran {len(done) - before} transactions"
    )


main(case)
