"""A role that has lost USAGE on a schema with its group still gets inserts stored that call a function of that schema; direct, 42501.

Control: the right is taken with REVOKE USAGE ON SCHEMA, not by ending the membership.
"""

from rig import CONTROL, main, same

INSERT = "INSERT INTO document (id, title) VALUES (extensions.uuid_generate_v4(), $1)"


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE ROLE staff",
        "CREATE ROLE app LOGIN",
        "CREATE SCHEMA extensions",
        'CREATE EXTENSION "uuid-ossp" SCHEMA extensions',
        "CREATE TABLE document (id uuid, title text)",
        "GRANT INSERT ON document TO app",
    )
    node = site.proxy(server)

    def play(endpoint):
        server.sql("TRUNCATE document", "GRANT USAGE ON SCHEMA extensions TO staff", "GRANT staff TO app")
        client = endpoint.wire("app")
        if not all(client.execute(INSERT, "before").ok for _ in range(10)):
            raise RuntimeError("the insert fails while the role has the right")
        server.sql("REVOKE USAGE ON SCHEMA extensions FROM staff" if CONTROL else "REVOKE staff FROM app")
        codes = [client.execute(INSERT, "after").code for _ in range(3)]
        return codes, server.value("SELECT count(*) FROM document WHERE title = 'after'")

    same(play(server), play(node), "errors, and rows stored")


main(case)
