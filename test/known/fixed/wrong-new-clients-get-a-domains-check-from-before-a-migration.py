"""A migration makes the SQL function behind a domain's check stricter. Clients that connect afterwards still store rows that it forbids.

Directly only the sessions from before keep the old check, so restarting the application ends it. Through a node it lasts as long as the backend
does. If the migration does not go through the node, a backend lets a forbidden row through before it is closed.
So it is for an IMMUTABLE function of any language that a check calls with constant arguments, and for a function in a partition key.

Who meets it: plain use, with a migration. A domain whose check calls a SQL function is the usual way to validate addresses and the like.
Control: the function is in PL/pgSQL, so it is not inlined.
"""

from rig import CONTROL, main, same


def rule(pattern):
    body = f"LANGUAGE plpgsql AS $$BEGIN RETURN s LIKE '{pattern}'; END$$" if CONTROL else f"LANGUAGE sql AS $$SELECT s LIKE '{pattern}'$$"
    return f"CREATE OR REPLACE FUNCTION is_email(s text) RETURNS bool IMMUTABLE {body}"


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(rule("%@%"), "CREATE DOMAIN email AS text CHECK (is_email(VALUE))", "CREATE TABLE users (address email)")

    def sign_up(endpoint, address):
        client = endpoint.wire()
        for statement in ("BEGIN", f"INSERT INTO users VALUES ('{address}')", "COMMIT"):
            client.query(statement)
        client.close()

    def forbidden_rows(endpoint):
        server.sql("DELETE FROM users", rule("%@%"))
        staying = endpoint.wire()  # so that the login keeps its backends
        for _ in range(4):
            sign_up(endpoint, "ann@example.org")
        staying.must(rule("%@%.%"))
        for _ in range(10):
            sign_up(endpoint, "ann@localhost")
        return server.value("SELECT count(*) FROM users WHERE NOT is_email(address)")

    same(forbidden_rows(server), forbidden_rows(site.proxy(server)), "rows that break the check, from 10 new clients")


main(case)
