"""While three sessions take a table's exclusive lock in turn, an insert never gets its place in the queue; a direct one waits under a second.

Control: one session takes the lock, and pauses in between.
"""

import threading
import time

from rig import CONTROL, expect, main, until

INSERT = "INSERT INTO event (note) VALUES ('x')"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE event (note text)")
    node = site.proxy(server)
    direct, proxied = server.wire(), node.wire()
    proxied.must(INSERT)

    def migrate():
        session = server.wire()
        while session.query("BEGIN; LOCK event; SELECT pg_sleep(0.2); COMMIT").ok:
            time.sleep(0.2 if CONTROL else 0)

    for _ in range(1 if CONTROL else 3):
        threading.Thread(target=migrate, daemon=True).start()
    if not until(lambda: server.sql("SELECT FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND relation = 'event'::regclass")):
        raise RuntimeError("the table is not locked")

    for _ in range(3):
        if not (reply := direct.query(INSERT, timeout=3)).ok:
            raise RuntimeError(f"a direct insert got {reply}")
        reply = proxied.query(INSERT, timeout=10)
        expect(reply.ok, f"a direct insert succeeds within 3 s; through the proxy, after 10 s: {reply}")


main(case)
