"""With idle_session_timeout set on the server, a client that is never idle gets 08007 when its statement meets a pooled backend's timeout.

Control: the server has no idle_session_timeout.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(idle_session_timeout="0" if CONTROL else "1s")
    link = site.relay(server)
    link.inspect = lambda direction, data: time.sleep(0.02) or True
    node = site.proxy(link)
    server.sql("CREATE TABLE event (n int)")

    def first_failure(endpoint):
        """Pings all the time, and reads about once a second."""
        client = endpoint.wire()
        for gap in range(940, 1100, 15):
            if not (reply := client.query("SELECT count(*) FROM event")).ok:
                return reply
            due = time.monotonic() + gap / 1000
            while due - time.monotonic() > 0.3:
                time.sleep(0.2)
                client.must("SELECT 1")
            time.sleep(max(0, due - time.monotonic()))
        return None

    same(first_failure(link), first_failure(node), "the first failure")


main(case)
