"""One role with a very short transaction_timeout makes the whole node unready, and other roles' logins can be refused with 57P03.

Control: the role's transaction_timeout is a minute.
"""

import threading
import time

from rig import CONTROL, Refused, Skip, expect, main


def case(site):
    if site.version < 17:
        raise Skip("transaction_timeout came with PostgreSQL 17")
    server = site.postgres()
    server.sql("CREATE ROLE hasty LOGIN", "CREATE ROLE app LOGIN")
    node = site.proxy(server)
    clients = [node.wire("hasty") for _ in range(8)]
    server.sql(f"ALTER ROLE hasty SET transaction_timeout = '{'1min' if CONTROL else '1ms'}'", user="hasty")

    def work(client):
        while client.query("SELECT pg_sleep(0.1)", timeout=60).end == "I":
            pass

    for client in clients:
        threading.Thread(target=work, args=(client,), daemon=True).start()

    unready, refusals, deadline = 0, set(), time.monotonic() + 12
    while time.monotonic() < deadline:
        unready += not node.ready()
        try:
            node.sql("SELECT current_user", user="app")
        except Refused as refusal:
            refusals.add(refusal.args[0].code or refusal.args[0].end)
        time.sleep(0.05)
    expect(not unready and not refusals, f"/readyz failed {unready} times, and clients of another role got {sorted(refusals)}")


main(case)
