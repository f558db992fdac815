"""A password that has expired still logs in, for ever, if the server trusts the node and the auth-query is the one that PgBouncer long had as its default.

That query reads pg_shadow and ignores VALID UNTIL; most set-ups that move over will have it, or a function made from it. security.md says that
PgBouncer's query "works as it is", and that VALID UNTIL applies. The host rules demand SCRAM, and only the node checks it.
From https://github.com/pgbouncer/pgbouncer/issues/181 and https://github.com/pgbouncer/pgbouncer/issues/423.

Who meets it: plain use, where the server admits the node by trust, a socket or a certificate. Where the server asks for the password, it refuses by itself.
Control: the node reads pg_authid by its own query.
"""

import psycopg

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE present LOGIN PASSWORD 'secret'", "CREATE ROLE former LOGIN PASSWORD 'secret' VALID UNTIL '2001-01-01'")
    query = [] if CONTROL else ["--auth-query", "SELECT s.usename, s.passwd FROM pg_catalog.pg_shadow s WHERE s.usename = $1"]
    node = site.proxy(server, "--hba-file", site.write("rules", "host all all all scram-sha-256\n"), *query)

    def admitted(role, password):
        try:
            psycopg.connect(node.url(role, password=password)).close()
            return True
        except psycopg.OperationalError:
            return False

    if not admitted("present", "secret") or admitted("present", "wrong"):
        raise RuntimeError("the node does not check passwords")
    expect(not admitted("former", "secret"), "a password that expired in 2001 logged in")


main(case)
