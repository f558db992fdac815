"""After an insert, currval() fails in COPY, CREATE TABLE AS or a new PREPARE, and a user's own function named currval is not called.

Control: the statements run before the client has drawn, or in the transaction that draws.
"""

from rig import CONTROL, expect, main

CALL = "currval('parent_id_seq')"
NEED_THE_VALUE = {
    "COPY": [f"COPY (SELECT {CALL}) TO STDOUT"],
    "CREATE TABLE AS": [f"CREATE TEMP TABLE latest AS SELECT {CALL}"],
    "EXPLAIN ANALYZE": [f"EXPLAIN ANALYZE SELECT {CALL}"],
    "DO in plain quotes": ["DO 'BEGIN PERFORM lastval(); END'"],
    "PREPARE in a transaction": ["BEGIN", f"PREPARE q AS SELECT {CALL}", "EXECUTE q"],
    "WITH ORDINALITY": [f"SELECT currval FROM {CALL} WITH ORDINALITY"],
}
NAMESAKES = {
    "own function": ["SELECT 1 / (own.currval('parent_id_seq') = -1)::int"],
    "own table": ["INSERT INTO own.currval (n) SELECT 1"],
}


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE parent (id bigserial)",
        "CREATE SCHEMA own",
        "CREATE TABLE own.currval (n int)",
        "CREATE FUNCTION own.currval(name text) RETURNS bigint LANGUAGE sql AS 'SELECT -1'",
    )
    node = site.proxy(server)

    def errors(endpoint):
        found = {}
        for name, statements in (NEED_THE_VALUE | NAMESAKES).items():
            client = endpoint.wire()
            if CONTROL:
                client.must("BEGIN")
            if not CONTROL or name in NEED_THE_VALUE:
                client.must("INSERT INTO parent DEFAULT VALUES")
            if code := [client.query(statement).code for statement in statements][-1]:
                found[name] = code
            client.close()
        return found

    if direct := errors(server):
        raise RuntimeError(direct)
    proxied = errors(node)
    expect(not proxied, f"errors that a direct client does not get: {proxied}")


main(case)
