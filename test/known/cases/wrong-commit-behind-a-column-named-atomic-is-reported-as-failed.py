"""A Query adds a column named atomic and then commits, and the link fails. The client is told of a failed transaction, but its row is stored.

All that follows that word in the Query goes unseen, so a lastval() there fails with 55000 too.

Who meets it: contrived.
Control: the column has another name; the client then gets 08007.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE jobs (n int)")
    link = site.relay(server)
    client = site.proxy(link).wire()
    client.must("BEGIN")
    client.must("INSERT INTO jobs VALUES (1)")
    link.inspect = lambda direction, data: direction == "up" or b"ALTER TABLE\0" not in data
    reply = client.query(f"ALTER TABLE jobs ADD {'whole' if CONTROL else 'atomic'} boolean; COMMIT")
    if not until(lambda: server.sql("TABLE jobs")):
        raise RuntimeError("the transaction was not committed")
    expect(reply.code in (None, "08007"), f"the row is stored, and its client got {reply.code} with the status {reply.end}")


main(case)
