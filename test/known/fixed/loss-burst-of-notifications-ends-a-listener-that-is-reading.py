"""One statement sends 100 MB of notifications. A listener that was reading all the time was ended, and lost most.

Control: 20 MB.
"""

import threading
import time

from rig import CONTROL, main, same

ROWS = 20_000 if CONTROL else 100_000


def heard(server, endpoint):
    listener = endpoint.wire()
    listener.must("LISTEN changes")
    burst = f"SELECT count(pg_notify('changes', lpad(i::text, 1000))) FROM generate_series(1, {ROWS}) i"
    threading.Thread(target=server.sql, args=(burst,), daemon=True).start()
    for count in range(ROWS):
        if (reply := listener.read("A")).end != "A":
            return count, repr(reply)
        if count % 50 == 0:
            time.sleep(0.001)  # the application's work: 20 microseconds for each
    listener.close()
    return ROWS, None


def case(site):
    server = site.postgres()
    same(heard(server, server), heard(server, site.proxy(server)), "notifications and ending")


main(case)
