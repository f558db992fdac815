"""After ALTER INDEX .. RENAME gives a constraint's name to another key, ON CONFLICT ON CONSTRAINT uses the old key and overwrites a wrong row.

Control: the names are swapped with ALTER TABLE .. RENAME CONSTRAINT.
"""

from rig import CONTROL, main, same

UPSERT = """INSERT INTO account (login, email, note) VALUES ($1, $2, $3)
ON CONFLICT ON CONSTRAINT identity DO UPDATE SET note = EXCLUDED.note RETURNING login"""


def case(site):
    server = site.postgres(autovacuum="off")
    node = site.proxy(server)
    rename = "ALTER TABLE account RENAME CONSTRAINT {} TO {}" if CONTROL else "ALTER INDEX {} RENAME TO {}"

    def play(endpoint):
        server.sql(
            "DROP TABLE IF EXISTS account",
            "CREATE TABLE account (login text CONSTRAINT identity UNIQUE, email text CONSTRAINT successor UNIQUE, note text)",
        )
        client = endpoint.wire()
        for login in ["ann", "bob"] * 10:
            if not client.execute(UPSERT, login, f"{login}@example.com", "old").ok:
                raise RuntimeError("the upsert fails before the rename")
        server.sql("BEGIN", rename.format("identity", "retired"), rename.format("successor", "identity"), "COMMIT")
        reply = client.execute(UPSERT, "ann", "bob@example.com", "new")
        return reply.gist, server.sql("SELECT login, note FROM account ORDER BY login")

    same(play(server), play(node), "answer and rows")


main(case)
