"""`pgcarpool check` runs a function of any database's owner as the upstream URL's user, who in the README's set-up is a superuser.

The URL names the database postgres, in which no ordinary role can create anything. But check enters every database. The owner of one has defined
an operator = for oid and regnamespace, and check calls it. The function can do anything, such as make its author a superuser; here it only stores who ran it.
So check, which "writes nothing", also commits that row.

Who meets it: plain use, on a cluster with one database whose owner is not trusted.
Control: the operator is in a schema that is on no default path.
"""

import subprocess

from rig import CONTROL, HOST, PGCARPOOL, expect, main

WITNESS = """
CREATE SCHEMA aside;
CREATE TABLE public.callers (name text, superuser text);
CREATE FUNCTION public.same(oid, regnamespace) RETURNS bool LANGUAGE plpgsql AS $$BEGIN
  INSERT INTO public.callers VALUES (current_user, pg_catalog.current_setting('is_superuser'));
  RETURN pg_catalog.oideq($1, $2);
END$$;
CREATE OPERATOR {schema}.= (LEFTARG = oid, RIGHTARG = regnamespace, FUNCTION = public.same);
"""


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE tenant LOGIN", "CREATE DATABASE tenant OWNER tenant")
    tenant = {"user": "tenant", "database": "tenant"}
    server.sql(WITNESS.format(schema="aside" if CONTROL else "public"), **tenant)
    ports = ["--listen", f"{HOST}:{site.port()}", "--http", f"{HOST}:{site.port()}"]
    done = subprocess.run([PGCARPOOL, "check", "--upstream", server.url(), *ports], env={}, capture_output=True, check=False, text=True, timeout=60)
    if "roles' rights" not in done.stdout:
        raise RuntimeError(f"check did not get to the databases: {done.stdout} {done.stderr}")
    callers = server.sql("SELECT DISTINCT name, superuser FROM public.callers", **tenant)
    expect(not callers, f"check ran the function of the role tenant, and stored its row, as (role, is_superuser) {callers}")


main(case)
