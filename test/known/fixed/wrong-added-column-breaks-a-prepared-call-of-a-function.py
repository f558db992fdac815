"""A table gains a column. A prepared SELECT * FROM f(..), where f returns that table's row type, goes on with the columns that it had.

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
