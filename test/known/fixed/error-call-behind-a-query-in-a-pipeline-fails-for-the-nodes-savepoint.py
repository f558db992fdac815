"""On PostgreSQL 18 a client pipelines an insert, a simple query and a call of a function, and then a Sync. Directly all three commit.
Through a node the call got 25P01, "SAVEPOINT can only be used in transaction blocks".

Control: the middle statement is sent in the extended protocol too.
Found by a model trying suspected losses.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, Query, Skip, main, same


def extended(sql):
    return Parse(sql), Bind(), Execute()


def outcome(server, endpoint):
    server.sql("TRUNCATE t")
    client, middle = endpoint.wire(), "INSERT INTO t VALUES (2)"
    client.send(*extended("INSERT INTO t VALUES (1)"), *(extended(middle) if CONTROL else [Query(middle)]), *extended("SELECT put(3)"), SYNC)
    return [client.read().code for _ in range(1 if CONTROL else 2)], server.value("SELECT count(*) FROM t")


def case(site):
    if site.version < 18:
        raise Skip("a Query ends a pipeline's transaction before 18")
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE t (k int); CREATE FUNCTION put(int) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES ($1); END'")
    node = site.proxy(server)
    for _ in range(3):
        same(outcome(server, server), outcome(server, node), "errors, and rows that are stored")


main(case)
