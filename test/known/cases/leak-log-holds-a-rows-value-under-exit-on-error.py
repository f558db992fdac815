"""Under exit_on_error, the value of a bad row is written to the node's log, at the default level.

Who meets it: contrived. A role or client has exit_on_error on, and in a transaction sends a value that does not fit its column.
Control: exit_on_error is off.
"""

from rig import CONTROL, expect, main, until

CARD = "4111-1111-1111-1111"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE payment (card bigint)", f"ALTER ROLE postgres SET exit_on_error = {not CONTROL}")
    node = site.proxy(server)
    client = node.wire()
    client.must("BEGIN")
    if client.execute("INSERT INTO payment VALUES ($1)", CARD).code != "22P02":
        raise RuntimeError("the row was not refused")
    lines = until(lambda: [line for line in node.log().splitlines() if CARD in line], 2)
    expect(not lines, f"the log has {lines}")


main(case)
