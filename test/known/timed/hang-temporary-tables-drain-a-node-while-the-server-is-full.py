"""The server is at max_connections, and direct clients take each place that comes free. One client of a node uses temporary tables.
The node must keep its backends, so that a connected client's insert is answered.

Control: that client makes no temporary table.
Found by a model checking a record of clients under faults.
"""

import threading
import time

from rig import CONTROL, Refused, expect, main, until

INSERT = "INSERT INTO ledger VALUES ('paid')"
REPORT = "BEGIN; " + ("" if CONTROL else "CREATE TEMP TABLE totals (n int) ON COMMIT DROP; ") + "SELECT count(*) FROM ledger; COMMIT"


def case(site):
    server = site.postgres(max_connections=40)
    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE crowd LOGIN", "CREATE TABLE ledger (entry text)", "GRANT ALL ON ledger TO app")
    admin, node, crowd = server.wire(), site.proxy(server), []
    writer, reporter, others = node.wire("app"), node.wire("app"), [node.wire("app") for _ in range(12)]

    def repeat(client, sql, pause):
        while client.query(sql, timeout=60).end == "I":
            time.sleep(pause)

    def fill():
        while True:
            try:
                crowd.append(server.wire("crowd"))
            except (Refused, OSError):
                time.sleep(0.002)

    def backends():
        return admin.must("SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'")[0][0]

    for sql in 4 * [INSERT, f"BEGIN; {INSERT}; SELECT pg_sleep(0.01); COMMIT"]:
        threading.Thread(target=repeat, args=(node.wire("app"), sql, 0.02), daemon=True).start()
    time.sleep(2)
    for _ in range(4):
        threading.Thread(target=fill, daemon=True).start()
    time.sleep(1.5)
    before = backends()
    threading.Thread(target=repeat, args=(reporter, REPORT, 0.05), daemon=True).start()
    for client in others:  # so that somebody wants the spoiled backend
        threading.Thread(target=repeat, args=(client, "SELECT pg_sleep(0.02), count(*) FROM ledger", 0.01), daemon=True).start()
    until(lambda: backends() == "0", 25, 0.2)
    time.sleep(2)
    reply = writer.query(INSERT, timeout=10)
    expect(reply.ok, f"the node's backends fell from {before} to {backends()}, and a connected client's insert got {reply} in 10 s")


main(case)
