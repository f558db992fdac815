"""After 08007 an autocommit client is told that it is in a failed transaction, so postgres.js reports UNSAFE_TRANSACTION for a stored row.

Control: the link does not break.
"""

import threading

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link)
    server.sql("CREATE TABLE payment (note text)")

    def check(client, sql, mark, rows):
        """Runs a statement that commits, and loses the reply that holds the mark."""
        seen = threading.Event()

        def lose_reply(direction, data):
            if direction == "down" and mark in data and not seen.is_set():
                seen.set()
                return CONTROL
            return True

        link.inspect = lose_reply
        reply = client.query(sql)
        if not (seen.is_set() and until(lambda: server.value("SELECT count(*) FROM payment") == rows)):
            raise RuntimeError(f"{sql} did not commit: {reply}")
        expect(reply.end in ("I", "closed", "reset"), f"{sql} has committed, but gave {reply.code} and status {reply.end}")

    check(node.wire(), "INSERT INTO payment (note) VALUES ('first of all') RETURNING note", b"first of all", "1")
    client = node.wire()
    client.must("BEGIN; INSERT INTO payment VALUES ('second')")
    check(client, "COMMIT", b"COMMIT\0", "2")


main(case)
