"""Statements that the server refuses succeed: DELETE .. WHERE id IN lastval() deletes a row, and lastval() outlives a REVOKE or DROP.

Control: each statement runs in a transaction block, and the client has drawn no value before it.
"""

import time

from rig import CONTROL, expect, main

# Each has DDL that comes by another connection after the client's draw, and the client's statement.
PLAYS = {
    "IN lastval()": ("", "DELETE FROM t WHERE id IN lastval()"),
    "VALUES currval()": ("", "INSERT INTO t VALUES currval('s')"),
    "revoked sequence": ("REVOKE ALL ON s FROM app", "SELECT lastval()"),
    "dropped sequence": ("DROP SEQUENCE s", "SELECT lastval()"),
    "revoked function": ("REVOKE EXECUTE ON FUNCTION pg_advisory_unlock_all FROM PUBLIC", "SELECT pg_advisory_unlock_all()"),
    "bad encoding": ("", b"UNLISTEN caf\xe9"),
    "qualified number": ("", "SELECT pg_catalog. 1"),
}


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE t (id bigint)", "GRANT ALL ON t TO app")
    node = site.proxy(server)

    def answer(endpoint, ddl, statement):
        server.sql("DROP SEQUENCE IF EXISTS s", "CREATE SEQUENCE s", "GRANT ALL ON s TO app", "INSERT INTO t VALUES (1)")
        client = endpoint.wire(user="app")
        client.must("BEGIN" if CONTROL else "SELECT nextval('s')")
        if ddl:
            server.sql(ddl)
            time.sleep(1)  # far beyond the 100 ms
        reply = client.query(statement)
        client.close()
        return reply.code

    wrong = []
    for name, play in PLAYS.items():
        if not (direct := answer(server, *play)):
            raise RuntimeError(f"{name}: the server accepts it")
        if (proxied := answer(node, *play)) != direct:
            wrong.append(f"{name} ({proxied or 'success'} for {direct})")
    expect(not wrong, "; ".join(wrong))


main(case)
