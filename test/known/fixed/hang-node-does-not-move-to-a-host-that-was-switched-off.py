"""A move with both hosts listed, done as the manual says, never happens if the new machine was silent at the start of the pause.

It was switched off or behind a firewall, and never took a write beside the primary. The node says that it "may have", and refuses it.
With `upstream` in a flag only a restart helps.

Who meets it: an ordinary operation.
Control: the new host answers, and is read-only.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old, new = site.postgres(), site.postgres(default_transaction_read_only="on")
    link = site.relay(new)
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{link.port}/postgres?sslmode=disable")
    if not CONTROL:
        link.up.clear()
    node.console("PAUSE")
    old.stop()
    new.stop()
    new.configure(default_transaction_read_only="off")
    new.start()
    link.up.set()
    expect(until(lambda: node.log().count("found the primary") > 1), f"no move within 15 s: {node.log().splitlines()[-1]}")


main(case)
