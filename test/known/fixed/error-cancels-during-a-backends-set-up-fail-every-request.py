"""A client sends a cancel every millisecond, and tries a ROLLBACK again and again. Directly nearly all get through.
Through a node none did: a cancel during a new backend's set-up closed that backend, so each try needed another, and cost a login.

Control: there are no cancels.
Found by a model tracing a test that had failed on a busy machine.
"""

import contextlib
import threading
import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(fsync="off")
    link = site.relay(server)
    link.inspect = lambda *_: time.sleep(0.02) or True  # a distant server, so that a cancel meets each set-up
    client = site.proxy(link).wire()

    def cancel():
        with contextlib.suppress(OSError):  # the case has ended
            while not CONTROL:
                client.cancel()
                time.sleep(0.001)

    def gets_through():
        reply = client.query("ROLLBACK")
        expect(reply.ok or reply.code == "57014", f"ROLLBACK gave {reply}")
        return reply.ok

    threading.Thread(target=cancel, daemon=True).start()
    expect(until(gets_through, 60), "no ROLLBACK has got past the cancels")


main(case)
