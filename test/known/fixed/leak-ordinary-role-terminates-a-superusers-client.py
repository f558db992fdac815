"""An ordinary role ends a superuser's session, and its open transaction, by pg_terminate_backend through a node. The server refuses that with 42501.

The node asks the server who may signal whom by a query that runs in the caller's own session, under the caller's search_path. A role that owns
any schema puts that ahead of pg_catalog, with an operator = for names, and so chooses which row of pg_roles stands for itself.
It needs the target's process ID. The call's error tells an ID in use (42501) from a free one (0A000), and a node has 22 bits of them.

Who meets it: plain use, with one role that is not trusted and may create in some schema.
Control: pg_catalog stays first in the caller's path.
"""

import struct

from rig import CONTROL, main, same

OPERATOR = """
CREATE FUNCTION mine.is_first(name, name) RETURNS bool LANGUAGE sql AS $$SELECT pg_catalog.nameeq($1, 'postgres')$$;
CREATE OPERATOR mine.= (LEFTARG = name, RIGHTARG = name, FUNCTION = mine.is_first);
"""


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE SCHEMA mine AUTHORIZATION app", "CREATE TABLE work (n int)")
    server.sql(OPERATOR, user="app")
    node = site.proxy(server)

    def outcome(endpoint):
        superuser, caller = endpoint.wire(), endpoint.wire("app")
        superuser.must("BEGIN")
        superuser.must("INSERT INTO work VALUES (1)")
        caller.must("SET search_path = " + ("pg_catalog, mine" if CONTROL else "mine, pg_catalog"))
        call = caller.query(f"SELECT pg_terminate_backend({struct.unpack('!I', superuser.key[:4])[0]})")
        commit = superuser.query("COMMIT")
        return call.code or call.rows, commit.code or commit.tags

    same(outcome(server), outcome(node), "the call, and the superuser's COMMIT")


main(case)
