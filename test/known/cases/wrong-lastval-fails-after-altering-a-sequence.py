"""`lastval()` fails with 55000 if `ALTER SEQUENCE` or `TRUNCATE .. RESTART IDENTITY` comes before it in the same query, where a direct client gets its last ID.

Control: `lastval()` is sent as a query of its own.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, name):
        answers = []
        for n, change in enumerate(("ALTER SEQUENCE {}_id_seq RESTART", "TRUNCATE {} RESTART IDENTITY")):
            table = f"{name}{n}"
            server.sql(f"CREATE TABLE {table} (id serial, body text)")
            client = endpoint.wire()
            client.must(f"INSERT INTO {table} (body) VALUES ('x')")
            if CONTROL:
                client.must(change.format(table))
            reply = client.query("SELECT lastval()" if CONTROL else f"{change.format(table)}; SELECT lastval()")
            answers.append(reply.code or reply.rows)
        return answers

    same(play(server, "one"), play(site.proxy(server), "two"))


main(case)
