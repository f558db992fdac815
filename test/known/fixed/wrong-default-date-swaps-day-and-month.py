"""A column's default is 1 February. A client with DateStyle 'German, MDY' inserts DEFAULT there, and 2 January is stored.

Who meets it: contrived. It takes that DateStyle, and an earlier row of the same statement with a value in that place.
Control: DateStyle is 'German, DMY'.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE contract (id int, starts date DEFAULT '2030-02-01')")

    def stored(endpoint):
        client = endpoint.wire(DateStyle="German, DMY" if CONTROL else "German, MDY")
        replies = [client.query(f"INSERT INTO contract VALUES ({n}, {starts})").gist for n, starts in enumerate(["'2030-05-05'", "NULL", "DEFAULT"])]
        return replies[-1], server.sql("WITH gone AS (DELETE FROM contract RETURNING *) SELECT starts FROM gone WHERE id = 2")

    same(stored(server), stored(site.proxy(server)), "reply and stored date")


main(case)
