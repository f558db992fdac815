"""A table gains a column. A prepared SELECT * FROM f(..), where f returns that table's row type, then fails with 0A000 each time. Directly it goes on.

The server's statement does not depend on the table, so it keeps the columns that it was prepared with. The node parses it anew, on another backend
or for merging, and finds more. node-postgres (named statements), lib/pq (db.Prepare) and psycopg in autocommit do not prepare again, so the
application fails until it connects anew. Seen first by comparing the replies to such drivers' messages; psycopg 3 shows it here.
The same follows ALTER TYPE .. ADD ATTRIBUTE for SELECT * FROM unnest($1::pair[]). A renamed enum or domain in a cast gives 42704 alike.

Who meets it: plain use. ADD COLUMN is the migration that is run without a restart, and functions that return a table's rows are common.
Control: the column is added to another table.
"""

import psycopg

from rig import CONTROL, main, same

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, item text); CREATE TABLE other (id int);
CREATE FUNCTION place(k int, what text) RETURNS orders LANGUAGE sql AS 'INSERT INTO orders (id, item) VALUES (k, what) RETURNING *'"""


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)
    clients = [psycopg.connect(end.url(), autocommit=True) for end in (server, site.proxy(server))]
    keys = iter(range(100))

    def place(client):
        try:
            return client.execute("SELECT * FROM place(%s, %s)", (next(keys), "tea"), prepare=True).fetchone()[1:]
        except psycopg.Error as error:
            return error.sqlstate

    for client in clients * 3:
        place(client)
    server.sql(f"ALTER TABLE {'other' if CONTROL else 'orders'} ADD note text")
    same(*([place(client) for _ in range(3)] for client in clients), "three calls after the migration")


main(case)
