"""The node's log has a value of a client's row, if the session has exit_on_error on and a write that passes through is refused.

Who meets it: contrived. The setting is rare, but may be a default of the server or a role.
Control: exit_on_error is off.
"""

from rig import CONTROL, expect, main, until

VALUE = "4000-0000-0000-0002"


def case(site):
    server = site.postgres(exit_on_error="off" if CONTROL else "on")
    server.sql("CREATE TABLE cards (number bigint)")
    node = site.proxy(server)
    client = node.wire()
    client.must("BEGIN")
    if client.execute("INSERT INTO cards VALUES ($1)", VALUE).code != "22P02":
        raise RuntimeError("the value was not refused")
    node.console("RELOAD")
    until(lambda: "reloaded" in node.log())  # a later line
    expect(VALUE not in node.log(), f"the log has {[line for line in node.log().splitlines() if VALUE in line]}")


main(case)
