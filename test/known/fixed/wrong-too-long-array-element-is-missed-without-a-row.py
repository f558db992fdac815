"""SET gives a varchar(2)[] column an array with a longer element. Directly that is refused with 22001, whether or not there is a row to update.
Through a node an upsert that meets no conflict is stored, and an update that finds no row gets UPDATE 0.

Who meets it: plain use, but only for an array of varchar(n), char(n) or bit(n), and only with a bad value.
Control: the column is a plain varchar(2).
"""

from rig import CONTROL, main, same

KIND, GOOD, BAD = ("varchar(2)", "'de'", "'deu'") if CONTROL else ("varchar(2)[]", "'{de}'", "'{deu}'")


def case(site):
    server = site.postgres()
    server.sql(f"CREATE TABLE shop (id int PRIMARY KEY, countries {KIND})")
    node = site.proxy(server)

    def answers(endpoint, key):
        client = endpoint.wire()
        return [
            client.query(statement).gist
            for statement in (
                f"UPDATE shop SET countries = {BAD} WHERE id = {key}",
                f"INSERT INTO shop VALUES ({key}, {GOOD}) ON CONFLICT (id) DO UPDATE SET countries = {BAD}",
            )
        ]

    same(answers(server, 1), answers(node, 2), "the update and the upsert")


main(case)
