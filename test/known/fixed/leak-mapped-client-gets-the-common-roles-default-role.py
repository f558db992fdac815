"""Under `role-map`, a lease's role has the usual default `ALTER ROLE lease SET role = app`. The common role `app` has a default of its own,
`SET role = owner`, so that migrations make objects for a group. The two differ, yet the client is mapped, and then runs as `owner`.
So it reads past row security and deletes what `app` may not. Directly it is `app`.

Control: the login role has no default. The node then sees that the defaults differ, and does not map it.
Found by a model testing rights and shared backends.
"""

import os

import psycopg

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql(
        "CREATE ROLE owner",
        "CREATE ROLE app LOGIN NOINHERIT PASSWORD 'common' IN ROLE owner; ALTER ROLE app SET role = owner",
        "CREATE ROLE lease_1 LOGIN PASSWORD 'own' IN ROLE app",
        "SELECT" if CONTROL else "ALTER ROLE lease_1 SET role = app",
        "CREATE TABLE documents (title text, public bool); ALTER TABLE documents OWNER TO owner; GRANT SELECT ON documents TO app",
        "ALTER TABLE documents ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON documents USING (public)",
    )
    os.mkdir(f"{site.dir}/secrets")
    site.write("secrets/app", "common")
    node = site.proxy(server, "--role-map", "lease_*=app", "--backend-password-roles", "app", "--backend-password-dir", f"{site.dir}/secrets")

    def play(endpoint):
        server.sql("TRUNCATE documents; INSERT INTO documents VALUES ('menu', true), ('salaries', false)")
        with psycopg.connect(endpoint.url("lease_1", password="own"), autocommit=True) as client:
            seen = client.execute("SELECT current_user::text, array_agg(title ORDER BY title) FROM documents").fetchone()
            try:
                return seen, client.execute("DELETE FROM documents").statusmessage
            except psycopg.Error as error:
                return seen, error.sqlstate

    same(play(server), play(node), "role, rows and a DELETE")


main(case)
