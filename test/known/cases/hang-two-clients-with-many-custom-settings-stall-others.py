"""Two clients make the same 10,000 custom settings with different values and run SELECTs; a client of another role then waits over a second at times.

Control: each makes 10 settings.
Cause (read): Conn.Suits (internal/upstream/backend/configure.go) still searches all of Settings for each custom name, and the pool calls it under its mutex (slot.go, victim.go, dispatch.go).
"""

import statistics
import threading
import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE other LOGIN")
    node = site.proxy(server)
    greedy, other = [node.wire("app", timeout=100) for _ in range(2)], node.wire("other")
    count = 10 if CONTROL else 10_000
    for value, client in enumerate(greedy):
        for first in range(0, count, 1000):
            reply = client.query(";".join(f"SET app.flag_{n} = {value}" for n in range(first, min(first + 1000, count))))
            expect(reply.ok, f"with {first} settings, the client's own statement fails: {reply.errors}")

    def select_for_ever():
        while all(client.query("SELECT 2").ok for client in greedy):
            pass

    def wait():
        time.sleep(0.05)
        began = time.monotonic()
        other.must("SELECT 2")
        return time.monotonic() - began

    threading.Thread(target=select_for_ever, daemon=True).start()
    waits = sorted(wait() for _ in range(40))
    expect(
        waits[-4] < 0.2, f"the other client's SELECT 2 takes a median of {statistics.median(waits) * 1000:.0f} ms, and a tenth over {waits[-4] * 1000:.0f} ms"
    )
    return f"{statistics.median(waits) * 1000:.0f} ms, {waits[-1] * 1000:.0f} ms at most; pins {node.console('SHOW PINS')}"


main(case)
