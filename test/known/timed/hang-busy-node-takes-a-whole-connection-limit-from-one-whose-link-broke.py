"""Two nodes share a role's CONNECTION LIMIT of ten. One node's link breaks for a moment, and the other is busy and takes the freed places.
The first node's client must get a backend again.

Control: the link does not break, so the node keeps the backend that it has.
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
