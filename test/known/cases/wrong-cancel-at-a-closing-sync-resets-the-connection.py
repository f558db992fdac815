"""A client fetches all results with Flush and then sends Sync, and a cancel arrives just then; now and then its connection is reset, where a server ignores the cancel.

Control: nobody cancels.
"""

import threading
import time

from rig import CONTROL, FLUSH, SYNC, Bind, Execute, Parse, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    node, done = site.proxy(server), threading.Event()

    def cancel():
        operator = server.wire()
        while not done.wait(0.001):
            operator.query("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'app'")

    client = node.wire("app")
    if not CONTROL:
        threading.Thread(target=cancel, daemon=True).start()
    end = time.monotonic() + 20
    while time.monotonic() < end and "Sync was cancelled" not in node.log():
        client.send(Parse("SELECT abs(1)"), Bind(), Execute(), FLUSH).read("CE")
        if not client.send(SYNC).read().kinds.endswith("Z") and "Sync was cancelled" not in node.log():
            client = node.wire("app")
    done.set()
    expect("Sync was cancelled" not in node.log(), "the node reset a client whose Sync was cancelled")


main(case)
