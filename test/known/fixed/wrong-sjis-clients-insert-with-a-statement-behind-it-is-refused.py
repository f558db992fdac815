"""A Shift JIS client sends "INSERT INTO 予定表 ..; SELECT lastval()" as one query. The node answers 42601, and stores nothing.

The second byte of 表 in SJIS is that of a backslash, as it is for many common characters there and in GBK and BIG5. Directly, psycopg2 gets its ID.
Through a node it always gets "cannot insert multiple commands into a prepared statement".

Who meets it: plain use, with client_encoding SJIS and an unquoted Japanese name.
Control: the same client and text, with client_encoding UTF8.
"""

import psycopg2

from rig import CONTROL, main, same


def insert(endpoint):
    endpoint.sql("TRUNCATE 予定表 RESTART IDENTITY")
    client = psycopg2.connect(endpoint.url(), client_encoding="UTF8" if CONTROL else "SJIS")
    client.autocommit = True
    cursor = client.cursor()
    try:
        cursor.execute("INSERT INTO 予定表 (n) VALUES (%s); SELECT lastval()", (7,))
    except psycopg2.Error as error:
        return error.pgcode, error.diag.message_primary
    return cursor.fetchall()


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE 予定表 (id serial PRIMARY KEY, n int)")
    same(insert(server), insert(site.proxy(server)))


main(case)
