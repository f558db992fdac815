"""One query draws from a sequence, drops it and calls `lastval()`, and gets an earlier ID where a direct client gets 55000.

Control: `lastval()` is sent as a query of its own.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, name):
        server.sql(f"CREATE SEQUENCE {name} START 50")
        client, work = endpoint.wire(), "CREATE TABLE brief (id serial); INSERT INTO brief DEFAULT VALUES; DROP TABLE brief;"
        client.must(f"SELECT nextval('{name}')")
        if CONTROL:
            client.must(work)
        reply = client.query("SELECT lastval()" if CONTROL else work + "SELECT lastval()")
        return reply.code or reply.rows

    same(play(server, "one"), play(site.proxy(server), "two"))


main(case)
