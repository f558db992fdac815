"""A LATIN1 client's simple query inserts a row, and returns a character that LATIN1 lacks. Directly the RowDescription comes before the
error 22P05. Through a node only the error comes. Nothing is stored either way.

Who meets it: contrived.
Control: the character is in LATIN1.
"""

from rig import CONTROL, main, same

INSERT = f"INSERT INTO t VALUES (chr({233 if CONTROL else 1046})) RETURNING letter"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (letter text)")
    direct, client = server.wire(client_encoding="LATIN1").query(INSERT), site.proxy(server).wire(client_encoding="LATIN1")
    for _ in range(3):
        reply = client.query(INSERT)
        same((direct.kinds, direct.code), (reply.kinds, reply.code), "messages")


main(case)
