"""A database casts varchar to integer implicitly, as many do for JDBC. An upsert's WHERE compares a column with a string that is no number.
Directly that fails with 22P02 even if the key is new. Through a node the row was stored.

Control: the statement has the cast written out.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

VARCHAR = 1043
UPSERT = "INSERT INTO doc VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET version = doc.version + 1 WHERE doc.version = $1" + ("::int" if CONTROL else "")


def case(site):
    server = site.postgres()
    server.sql("CREATE CAST (varchar AS integer) WITH INOUT AS IMPLICIT", "CREATE TABLE doc (id int PRIMARY KEY, version int)")

    def stored(endpoint):
        reply = endpoint.wire().send(Parse(UPSERT, types=[VARCHAR]), Bind("undefined"), Execute(), SYNC).read()
        return reply.gist, server.sql("DELETE FROM doc RETURNING *")

    same(stored(server), stored(site.proxy(server)), "reply and stored rows")


main(case)
