"""In autocommit, a function runs EXECUTE of a prepared INSERT of which its backend has only the name. That ends no session, and loses no row.

Control: nothing has given the backend the name.
"""

import itertools

from rig import CONTROL, SYNC, Bind, Query, expect, main

PREPARE = "PREPARE p AS INSERT INTO t VALUES (1)"
BEFORE = [Query(PREPARE)], [Query("BEGIN; SELECT 1/0"), Bind(statement="p") + SYNC, Query("ROLLBACK")]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)", "CREATE FUNCTION store() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'EXECUTE p'; END$$")
    for flags in [], ["--unproved-code", "share"], ["--plain-functions", "public.store"]:
        node = site.proxy(server, *flags)
        for call, before in itertools.product(("SELECT store()", "EXECUTE q"), [[]] if CONTROL else BEFORE):
            server.sql("DELETE FROM t")
            client = node.wire(timeout=60)
            client.must(f"{PREPARE}; PREPARE q AS SELECT store()")
            client.must("SELECT pg_advisory_lock_shared(1)")
            for request in before:
                client.send(request).read()
            reply = client.query(call)
            expect(client.query("SELECT 2").ok and reply.ok == bool(server.sql("TABLE t")), f"with {flags}, {call} got {reply}")


main(case)
