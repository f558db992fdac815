"""A procedure drops a sequence that it has drawn from; `lastval()` later in that query fails with 55000, and gives no earlier ID.

Control: `lastval()` is sent as a query of its own.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE PROCEDURE work() LANGUAGE plpgsql AS 'BEGIN CREATE TABLE brief (id serial); INSERT INTO brief DEFAULT VALUES; DROP TABLE brief; END'")

    def play(endpoint, name):
        server.sql(f"CREATE SEQUENCE {name} START 50")
        client, work = endpoint.wire(), "CALL work();"
        client.must(f"SELECT nextval('{name}')")
        if CONTROL:
            client.must(work)
        reply = client.query("SELECT lastval()" if CONTROL else work + "SELECT lastval()")
        return reply.code or reply.rows

    same(play(server, "one"), play(site.proxy(server), "two"))


main(case)
