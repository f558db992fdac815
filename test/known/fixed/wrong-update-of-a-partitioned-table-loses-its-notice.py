"""An UPDATE by key sets a column to to_tsvector('english', $2), and the text has a word of over 2,047 bytes. Directly the client gets the notice
"word is too long to be indexed". Through a node it gets that for a plain table, but not for a partitioned one.

Who meets it: plain use, and mild. Any row does that shares a flush with such an update, with a foreign key to a partitioned table, or with an inlined SQL function.
Control: the table has no partitions.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    table = "CREATE TABLE page (id int PRIMARY KEY, words tsvector)"
    server.sql(table if CONTROL else f"{table} PARTITION BY RANGE (id); CREATE TABLE page_all PARTITION OF page DEFAULT", "INSERT INTO page VALUES (1)")

    def answer(endpoint):
        reply = endpoint.wire().execute("UPDATE page SET words = to_tsvector('english', $2) WHERE id = $1", 1, "a " + "x" * 3000)
        return reply.gist, [notice["M"] for notice in reply.notices]

    same(answer(server), answer(site.proxy(server)), "the answer and its notices")


main(case)
