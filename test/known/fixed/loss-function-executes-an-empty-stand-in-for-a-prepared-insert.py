"""A function runs EXECUTE of its client's prepared INSERT, while the backend has only that name. If the call succeeds, the row is stored.

Control: nothing has given the backend the name.
"""

from rig import CONTROL, SYNC, Bind, Query, expect, main

PREPARE = "PREPARE p AS INSERT INTO t VALUES (1)"
FAIL, RECOVER = Query("BEGIN; SELECT 1/0"), Query("ROLLBACK")
PLAYS = [([], "")] if CONTROL else [([Query(PREPARE)], ""), ([], "DEALLOCATE p"), ([FAIL, Bind(statement="p") + SYNC, RECOVER], "")]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)", "CREATE FUNCTION store() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'EXECUTE p'; END$$")
    for node in site.proxy(server), site.proxy(server, "--unproved-code", "share"):
        for before, behind in PLAYS:
            server.sql("DELETE FROM t")
            client = node.wire(timeout=60)
            client.must(PREPARE)
            client.must("SELECT pg_advisory_lock_shared(1)")
            for request in before:
                client.send(request).read()
            client.must("BEGIN")
            call, commit = client.query(f"LOCK t; SELECT store(); LOCK t; {behind}"), client.query("COMMIT")
            stored = server.value("SELECT count(*) FROM t")
            expect(stored == "1" or not call.ok, f"after {before}, {call.tags} and {commit.tags} were confirmed, and {stored} rows are stored")


main(case)
