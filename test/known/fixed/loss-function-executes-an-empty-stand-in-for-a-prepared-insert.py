"""A function runs EXECUTE of its client's prepared INSERT, while the backend has only that name. If the call succeeds, the row is stored.
It may fail only between two LOCKs, which is error-function-cannot-execute-a-statement-between-two-locks.

Control: nothing has given the backend the name.
"""

import itertools

from rig import CONTROL, SYNC, Bind, Query, expect, main

PREPARE = "PREPARE p AS INSERT INTO t VALUES (1)"
FAIL, RECOVER = Query("BEGIN; SELECT 1/0"), Query("ROLLBACK")
PLAYS = [([], "")] if CONTROL else [([Query(PREPARE)], ""), ([], "DEALLOCATE p"), ([FAIL, Bind(statement="p") + SYNC, RECOVER], "")]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)", "CREATE FUNCTION store() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'EXECUTE p'; END$$")
    for node in site.proxy(server), site.proxy(server, "--unproved-code", "share"):
        for lock, (before, behind) in itertools.product(("LOCK t;", ""), PLAYS):
            server.sql("DELETE FROM t")
            client = node.wire(timeout=60)
            client.must(PREPARE)
            client.must("SELECT pg_advisory_lock_shared(1)")
            for request in before:
                client.send(request).read()
            client.must("BEGIN")
            call, commit = client.query(f"{lock} SELECT store(); {lock} {behind}"), client.query("COMMIT")
            stored = server.value("SELECT count(*) FROM t")
            expect(
                stored == str(int(call.ok)) and (call.ok or lock), f"after {before}, the call got {call} and its COMMIT {commit}, and {stored} rows are stored"
            )
            client.close()


main(case)
