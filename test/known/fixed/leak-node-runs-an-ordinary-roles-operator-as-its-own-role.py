"""A node runs an ordinary role's function as the upstream URL's user, who in the README's set-up is a superuser.

The role owns the URL's database, or may create in its schema public (as everyone may in a database from before PostgreSQL 15).
It defines an operator = for oid and regrole. Within a second the node's own connection calls it, with no client connected.
The function can then do all that the node's role can: anything as a superuser, or read every stored password through the auth-query.
Here it only notes who runs it.

Who meets it: plain use, with one role that is not trusted.
Control: the URL names another database, in which the role can create nothing.
"""

from rig import CONTROL, expect, main, until

WITNESS = """
CREATE TABLE public.callers (name text, superuser text);
CREATE FUNCTION public.same(oid, regrole) RETURNS bool LANGUAGE plpgsql AS $$BEGIN
  INSERT INTO public.callers VALUES (current_user, pg_catalog.current_setting('is_superuser'));
  RETURN pg_catalog.oideq($1, $2);
END$$;
CREATE OPERATOR public.= (LEFTARG = oid, RIGHTARG = regrole, FUNCTION = public.same);
"""


def case(site):
    server = site.postgres(log_statement="all")
    server.sql("CREATE ROLE app LOGIN", "CREATE DATABASE shop OWNER app")
    site.proxy(server.url(database="postgres" if CONTROL else "shop"))
    server.sql(WITNESS, user="app", database="shop")

    def callers():
        return server.sql("SELECT DISTINCT name, superuser FROM public.callers", user="app", database="shop")

    def censuses():
        return server.log().count("'Standbys'")

    before = censuses()
    until(lambda: callers() or censuses() >= before + 4, 20, 0.1)
    expect(not callers(), f"the function of the role app ran as (role, is_superuser) {callers()}")


main(case)
