"""The link to the database breaks inside an insert's wide RETURNING row. The client gets a reset in place of 08007.

Control: the returned row is narrow.
"""

import threading

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link)
    server.sql("CREATE TABLE document (id bigserial PRIMARY KEY, body text)")
    client, cut = node.wire(), threading.Event()

    def cut_at_end_of_row(direction, data):
        if direction == "down" and b"z" * 8 in data:
            cut.set()
            return False
        return True

    link.inspect = cut_at_end_of_row
    body = "a" * (10 if CONTROL else 3_000_000) + "z" * 16
    reply = client.execute("INSERT INTO document (body) VALUES ($1) RETURNING id, body", body)
    if not cut.is_set():
        raise RuntimeError(f"the row did not cross the link: {reply.gist[1:]}")
    expect(reply.code == "08007", f"the client got errors {reply.errors} and then {reply.end}, not 08007")


main(case)
