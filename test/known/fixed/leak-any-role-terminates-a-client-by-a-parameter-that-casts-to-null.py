"""A role with no right but the default TEMPORARY ends a superuser's session, and its open transaction, through a node.

It calls pg_terminate_backend($1) with a parameter of a temporary type, whose text is the target's process ID and whose cast to integer gives NULL.
The server then does nothing, and answers NULL. The node's test of who may signal whom returns no row, so it never runs, and the node signals all the same.

Who meets it: contrived, but open to every role that may log in. It needs the target's process ID, which the call's own errors give away.
Control: the cast gives the number.
"""

import struct

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE work (n int)")
    node = site.proxy(server)

    def outcome(endpoint):
        superuser, caller = endpoint.wire(), endpoint.wire("app")
        superuser.must("BEGIN")
        superuser.must("INSERT INTO work VALUES (1)")
        target = struct.unpack("!I", superuser.key[:4])[0]
        caller.must(f"""CREATE TYPE pg_temp.id AS ENUM ('{target}');
            CREATE FUNCTION pg_temp.number(pg_temp.id) RETURNS int LANGUAGE sql AS 'SELECT {target if CONTROL else "NULL::int"}';
            CREATE CAST (pg_temp.id AS int) WITH FUNCTION pg_temp.number AS IMPLICIT""")
        oid = int(caller.must("SELECT 'pg_temp.id'::regtype::oid")[0][0])
        caller.send(Parse("SELECT pg_terminate_backend($1)", types=(oid,)), Bind(target), Execute(), SYNC).read()
        commit = superuser.query("COMMIT")
        return commit.code or commit.tags

    same(outcome(server), outcome(node), "the superuser's COMMIT")


main(case)
