"""With the manual's sample auth-query, a superuser logs in through the node if the database's method is password (or ldap, pam, radius).

Control: the database's method is scram-sha-256.
"""

import psycopg

from rig import CONTROL, expect, main

SAMPLE = """
CREATE ROLE pgcarpool LOGIN PASSWORD 'own';
CREATE FUNCTION public.stored_password(name) RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
  AS 'SELECT rolpassword FROM pg_authid WHERE rolname = $1 AND NOT rolsuper AND coalesce(rolvaliduntil >= now(), true)';
REVOKE ALL ON FUNCTION public.stored_password FROM PUBLIC;
GRANT EXECUTE ON FUNCTION public.stored_password TO pgcarpool;
"""


def case(site):
    method = "scram-sha-256" if CONTROL else "password"
    server = site.postgres(hba=f"host all postgres all trust\nhost all all all {method}\n")
    server.sql(SAMPLE, "CREATE ROLE app LOGIN PASSWORD 'secret'", "CREATE ROLE dba LOGIN SUPERUSER PASSWORD 'secret'")
    node = site.proxy(server.url("pgcarpool", password="own"), "--auth-query", "SELECT public.stored_password($1)")

    def is_superuser(endpoint, role):
        try:
            with psycopg.connect(endpoint.url(role, password="secret")) as client:
                return client.execute("SHOW is_superuser").fetchone()[0]
        except psycopg.OperationalError:
            return "refused"

    if (is_superuser(server, "dba"), is_superuser(node, "app")) != ("on", "off"):
        raise RuntimeError("the roles' passwords do not work")
    expect(is_superuser(node, "dba") == "refused", "the superuser logged in through the node")


main(case)
