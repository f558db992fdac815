"""One query has a LOCK, the call of a function whose dynamic SQL executes a prepared statement, and another LOCK. The call gets 26000.

Control: the query has no LOCK.
Found by a model that made a fixed case demand success.
"""

from rig import CONTROL, main, same

LOCK = "" if CONTROL else "LOCK t;"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)", "CREATE FUNCTION store() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'EXECUTE p'; END$$")

    def answer(endpoint):
        client = endpoint.wire()
        for sql in "PREPARE p AS INSERT INTO t VALUES (1)", "SELECT pg_advisory_lock_shared(1)", "BEGIN":
            client.must(sql)
        reply = client.query(f"{LOCK} SELECT store(); {LOCK}")
        client.must("COMMIT")
        return reply.gist

    same(answer(server), answer(site.proxy(server)))


main(case)
