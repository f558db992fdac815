"""A transaction's backend ends as its client closes a statement with Close and Flush, as Bun's pgdriver does. Its ROLLBACK must then fail at once.

Control: a Sync in place of the Flush.
"""

import contextlib
import threading

from rig import CONTROL, FLUSH, SYNC, Close, Parse, Refused, main, same


def rollback(server, link, endpoint):
    client = endpoint.wire()
    client.must("BEGIN")
    pid = client.must("SELECT pg_backend_pid()")[0][0]
    client.send(Parse("SELECT 2", "pgdriver-0"), SYNC).read()
    ended = threading.Event()

    def end_its_backend(direction, data):
        if direction == "up" and b"pgdriver-0" in data and not ended.is_set():
            ended.set()
            with contextlib.suppress(Refused):  # the case may end first
                server.sql(f"SELECT pg_terminate_backend({pid}, 5000)")
        return True

    link.inspect = end_its_backend
    client.send(Close("S", "pgdriver-0"), SYNC if CONTROL else FLUSH).read("Z" if CONTROL else "E")
    return "no answer in 20 s" if client.query("ROLLBACK", timeout=20).end == "silent" else "over"


def case(site):
    server = site.postgres()
    link = site.relay(server)
    same(rollback(server, link, link), rollback(server, link, site.proxy(link)), "the rollback")


main(case)
