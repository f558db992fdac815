"""A direct client's transaction is open while a node is restarted. That cannot tell it from one of its killed predecessor's, so PAUSE fails with 55000 until it ends.

Control: the transaction has ended.
Found by a model reading the manual's limits.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    site.proxy(server).process.kill()
    dump = server.wire()
    dump.must("BEGIN READ ONLY; SELECT FROM pg_class" + "; COMMIT" * CONTROL)
    paused = site.proxy(server, "--pause-timeout", "1s").wire(database="pgcarpool").query("PAUSE", timeout=60)
    expect(paused.ok, f"PAUSE gets {paused}")


main(case)
