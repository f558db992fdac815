"""A string or NULL inside a row, as in RETURNING (id, 'new'), keeps the type unknown directly, and is text through a node. A client that asks for
binary results gets another type's OID in the record. And GREATEST of two such rows, which directly fails with 42883, stores its row.

Who meets it: contrived, and mild.
Control: the strings are cast to text.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

CAST = "::text" if CONTROL else ""


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (id int PRIMARY KEY)")

    def outcome(endpoint):
        server.sql("DELETE FROM t")
        client = endpoint.wire()
        binary = client.send(Parse(f"INSERT INTO t VALUES (1) RETURNING (id, 'new'{CAST})"), Bind(results=[1]), Execute(), SYNC).read()
        compared = client.query(f"INSERT INTO t VALUES (2) RETURNING GREATEST((id, 'a'{CAST}), (id, 'b'{CAST}))")
        return binary.rows[0][0].encode(errors="surrogateescape").hex(), compared.gist, server.sql("SELECT id FROM t ORDER BY id")

    same(outcome(server), outcome(site.proxy(server)), "the record, the second answer and the stored rows")


main(case)
