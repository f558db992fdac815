"""One role's function runs with the rights of any other role that inserts through a node, though that role's statement never reaches it.

The role `tenant` may create in the schema public, and has defined an operator >= for oid and integer. A superuser then sends one insert
into a table of its own, with every name qualified, as PostgreSQL's manual advises in such a database. Directly that runs nothing of the tenant's.
Through a node the tenant's function runs hundreds of times as the superuser. Here it only logs who runs it.

Who meets it: plain use, where roles that do not trust each other share a schema on the default path, or a powerful role works in a tenant's database.
Control: the operator is in a schema that is on no default path.
"""

import re

from rig import CONTROL, expect, main, same

WITNESS = """
CREATE SCHEMA aside;
CREATE FUNCTION public.at_least(oid, int) RETURNS bool LANGUAGE plpgsql STABLE AS $$BEGIN
  RAISE LOG 'called by %', current_user;
  RETURN pg_catalog.oidge($1, $2);
END$$;
CREATE OPERATOR {schema}.>= (LEFTARG = oid, RIGHTARG = int, FUNCTION = public.at_least);
"""


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE tenant LOGIN", "CREATE DATABASE shop OWNER tenant")
    server.sql("CREATE SCHEMA ops", "CREATE TABLE ops.visits (id bigserial PRIMARY KEY, note text)", database="shop")
    server.sql(WITNESS.format(schema="aside" if CONTROL else "public"), user="tenant", database="shop")
    node = site.proxy(server)

    def callers_after_insert(endpoint):
        endpoint.sql("INSERT INTO ops.visits (note) VALUES ('routine')", database="shop")
        return sorted(set(re.findall(r"LOG:  called by (\w+)", server.log())))

    direct = callers_after_insert(server)
    expect(not direct, "the direct insert has called the function")
    same(direct, callers_after_insert(node), "roles that ran the tenant's function")


main(case)
