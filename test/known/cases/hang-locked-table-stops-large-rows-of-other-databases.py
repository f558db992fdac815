"""While a migration locks one table, for which two roles have rows of 200 KB waiting, no client of any other database can send a message of over 32 KiB.

That wait has no end: backend-wait, park-timeout, statement_timeout and a cancel all leave it alone. The share for such rows is
32 MB by default, and 14 MB under the 1 GiB of packaging/kubernetes.yaml. Under a limit of 512 MB, one login's single statement of 40 MB takes all room for messages over 256 KiB.
Who meets it: ordinary fault: a migration or a long lock, large rows, and two roles such as web and worker.
Control: all waiting rows are of one role.
"""

import threading

from rig import CONTROL, Query, expect, main, until

WAITING, WIDTH = 200, 200_000


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE document (body text)", "CREATE ROLE web LOGIN", "CREATE ROLE worker LOGIN", "GRANT INSERT ON document TO PUBLIC", "CREATE DATABASE other"
    )
    server.sql("CREATE TABLE letter (body text)", database="other")
    node = site.proxy(server, "--backend-wait", "5s", "--park-timeout", "5s")
    writers = [node.wire(user="worker" if n % 2 and not CONTROL else "web") for n in range(WAITING)]
    bystander = node.wire(database="other", options="-c statement_timeout=2s")
    migration = server.wire()
    migration.must("BEGIN; LOCK document")
    for writer in writers:
        threading.Thread(target=writer.send, args=(Query(f"INSERT INTO document VALUES ('{'x' * WIDTH}')"),), daemon=True).start()

    def waiting():
        return next(float(line.split()[1]) for line in node.get("/metrics")[1].splitlines() if line.startswith("pgcarpool_message_memory_waiting"))

    until(lambda: waiting() >= 30, 10)
    reply = bystander.query(f"INSERT INTO letter VALUES ('{'x' * 40_000}')", timeout=15)
    if reply.end == "silent":
        bystander.cancel()
        reply = bystander.read(timeout=5)
    expect(reply.ok, f"an insert of 40 KB in another database had after 20 s and a cancel: {reply}")


main(case)
