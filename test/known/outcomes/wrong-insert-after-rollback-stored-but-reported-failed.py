"""A client in a transaction sends "ROLLBACK; INSERT ..." and the link breaks: the row is stored, but the error says that it is not.

Control: the ROLLBACK is a query of its own.
"""

import threading

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link)
    server.sql("CREATE TABLE failure (note text)")
    client, cut = node.wire(), threading.Event()

    def lose_reply(direction, data):
        if direction == "down" and b"INSERT 0 2" in data:
            cut.set()
            return False
        return True

    link.inspect = lose_reply
    client.must("BEGIN")
    insert = "INSERT INTO failure VALUES ('gave up'), ('try later')"
    if CONTROL:
        client.must("ROLLBACK")
    reply = client.query(insert if CONTROL else f"ROLLBACK; {insert}")
    if not cut.is_set():
        raise RuntimeError(f"the reply did not cross the link: {reply}")

    stored = server.value("SELECT count(*) FROM failure") != "0"
    uncertain = reply.code == "08007" or not reply.errors and reply.end in ("closed", "reset")
    expect(uncertain or reply.ok == stored, f"rows stored: {stored}, but the client got {reply}")


main(case)
