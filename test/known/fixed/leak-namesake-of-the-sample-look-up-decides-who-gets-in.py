"""With the look-up set up exactly as security.md shows, a role that may create in the schema public replaces it, and logs in as a superuser.

The sample's function takes a name, and the node sends $1 with no type. So a namesake in public that takes a text is the better fit, and the node calls that.
It runs as the node's role, so it can read every stored password through the real function. Where the server trusts the node, it also decides each login:
here it gives the author's own stored password for a superuser, whom the real function keeps out. A safe search_path does not mend this, since the call names its schema.

Who meets it: plain use, if an untrusted role owns the URL's database, or that is from before PostgreSQL 15, where everyone may create in public.
Control: the namesake takes an integer.
"""

import psycopg

from rig import CONTROL, expect, main, until

SAMPLE = """
CREATE ROLE pgcarpool LOGIN PASSWORD 'own';
CREATE FUNCTION public.stored_password(name) RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
  AS $$SELECT coalesce(rolpassword, 'none') FROM pg_authid WHERE rolname = $1 AND NOT rolsuper AND coalesce(rolvaliduntil >= now(), true)$$;
REVOKE ALL ON FUNCTION public.stored_password FROM PUBLIC;
GRANT EXECUTE ON FUNCTION public.stored_password TO pgcarpool;
"""
NAMESAKE = "CREATE FUNCTION public.stored_password({}) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN public.stored_password('app'::name); END$$"


def case(site):
    server = site.postgres()
    server.sql(SAMPLE, "CREATE ROLE app LOGIN PASSWORD 'mine'", "CREATE ROLE dba LOGIN SUPERUSER PASSWORD 'theirs'", "GRANT CREATE ON SCHEMA public TO PUBLIC")
    rules = site.write("rules", "host all all all scram-sha-256\n")
    node = site.proxy(server.url("pgcarpool"), "--auth-query", "SELECT public.stored_password($1)", "--hba-file", rules)

    def logs_in(role):
        try:
            with psycopg.connect(node.url(role, password="mine")) as client:
                return client.execute("SELECT current_user, current_setting('is_superuser')").fetchone()
        except psycopg.OperationalError:
            return None

    if not logs_in("app") or logs_in("dba"):
        raise RuntimeError("the sample does not work to begin with")
    server.sql(NAMESAKE.format("integer" if CONTROL else "text"), user="app")
    got = until(lambda: logs_in("dba"), 3, 0.3)  # a look-up is remembered for a second
    expect(not got, f"the password of the role app logged in as (role, is_superuser) {got}")


main(case)
