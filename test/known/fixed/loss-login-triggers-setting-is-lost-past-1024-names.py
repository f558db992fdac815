"""A database has a policy for each of 1,100 tables, each with a custom setting of its own. A migration then makes the login trigger set app.tenant,
which a column's default reads. Each new client of the node loses that setting, with no error, and its confirmed rows are stored without their tenant.

Control: 500 tables.
Found by a model filling the node's bounds.
"""

import time

from rig import CONTROL, Skip, main, same

TABLES = 500 if CONTROL else 1100
TRIGGER = "CREATE OR REPLACE FUNCTION at_login() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN {}; END$$"


def case(site):
    server = site.postgres(autovacuum="off")
    if int(server.sql("SHOW server_version_num")[0][0]) < 170000:
        raise Skip("login triggers came with PostgreSQL 17")
    server.sql(
        ";".join(f"CREATE TABLE t{n} (); CREATE POLICY p ON t{n} USING (current_setting('app.may_read_t{n}', true) = 'on')" for n in range(TABLES)),
        TRIGGER.format("NULL"),
        "CREATE EVENT TRIGGER at_login ON login EXECUTE FUNCTION at_login()",
    )
    node = site.proxy(server)
    node.wire().must("SELECT 1")
    server.sql(
        TRIGGER.format("PERFORM set_config('app.tenant', current_setting('application_name'), false)"),
        "CREATE TABLE notes (tenant text DEFAULT current_setting('app.tenant', true), note text)",
    )
    time.sleep(2)

    def play(endpoint):
        server.sql("TRUNCATE notes")
        clients = {name: endpoint.wire(application_name=name) for name in ("acme", "zenith")}
        for name, client in clients.items():
            client.must(f"INSERT INTO notes (note) VALUES ('of {name}')")
        return server.sql("SELECT * FROM notes ORDER BY note")

    same(play(server), play(node), "stored rows")


main(case)
