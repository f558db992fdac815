"""An upsert's SET gives a varchar(2)[] column an element that is too long. Directly that fails with 22001 even if the key is new. Through
a node the row is stored.

Who meets it: contrived. SET must have another value than VALUES.
Control: the column is a plain varchar(2).
"""

from rig import CONTROL, main, same

TYPE, SHORT, LONG = ("varchar(2)", "de", "deu") if CONTROL else ("varchar(2)[]", "{de}", "{de,eng}")


def case(site):
    server = site.postgres()
    server.sql(f"CREATE TABLE reader (id int PRIMARY KEY, languages {TYPE})")

    def stored(endpoint):
        reply = endpoint.wire().query(f"INSERT INTO reader VALUES (1, '{SHORT}') ON CONFLICT (id) DO UPDATE SET languages = '{LONG}'")
        return reply.gist, server.sql("DELETE FROM reader RETURNING *")

    same(stored(server), stored(site.proxy(server)), "reply and stored rows")


main(case)
