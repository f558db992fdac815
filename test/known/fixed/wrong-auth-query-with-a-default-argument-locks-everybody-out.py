"""An auth-query whose only argument is a bare $1 fails every login, if its function has a further argument with a default and others may create in its schema.

Who meets it: such a function in a `public` that is open as before PostgreSQL 15; uncommon. A REGRESSION: 30c8bcd7 admits the client.
Control: the function has one argument.
"""

import psycopg2

from rig import CONTROL, Bug, main


def case(site):
    server = site.postgres(hba="host all postgres,proxy all trust\nhost all all all scram-sha-256\n")
    arguments = "n text" if CONTROL else "n text, supers bool DEFAULT false"
    server.sql(
        "CREATE ROLE app LOGIN PASSWORD 'x'; CREATE ROLE proxy LOGIN; GRANT ALL ON SCHEMA public TO app",
        f"CREATE FUNCTION look_up({arguments}) RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog AS 'SELECT passwd FROM pg_shadow WHERE usename = n'",
    )
    node = site.proxy(server.url("proxy"), "--auth-query", "SELECT public.look_up($1)", env={"XDG_STATE_HOME": f"{site.dir}/state"})
    try:
        psycopg2.connect(node.url("app", password="x"))
    except psycopg2.Error as error:
        raise Bug(error) from None


main(case)
