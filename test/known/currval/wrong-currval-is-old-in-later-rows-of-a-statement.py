"""A statement chains rows by currval() and nextval(pg_get_serial_sequence(..)): every row points at the same old ID. A cursor does likewise.

Control: the client has drawn its first value in the same transaction.
"""

from rig import CONTROL, main, same

DRAW = "SELECT nextval('step_id_seq')"
PLAYS = {
    "rows": [
        """INSERT INTO step (previous, id) SELECT currval('step_id_seq'), nextval(pg_get_serial_sequence('step', 'id'))
        FROM generate_series(1, 3) RETURNING previous, id"""
    ],
    "cursor": ["DECLARE c CURSOR FOR SELECT currval('step_id_seq') FROM generate_series(1, 2)", "FETCH c", DRAW, "FETCH c"],
}


def case(site):
    server = site.postgres()

    def play(endpoint, statements):
        server.sql("DROP TABLE IF EXISTS step", "CREATE TABLE step (previous bigint, id bigserial)")
        client = endpoint.wire()
        for statement in ["BEGIN", DRAW] if CONTROL else [DRAW, "BEGIN"]:
            client.must(statement)
        rows = [client.query(statement).rows for statement in statements][-1]
        client.must("COMMIT")
        return rows

    direct = {name: play(server, statements) for name, statements in PLAYS.items()}
    if direct != {"rows": [("1", "2"), ("2", "3"), ("3", "4")], "cursor": [("2",)]}:
        raise RuntimeError(direct)
    node = site.proxy(server)
    same(direct, {name: play(node, statements) for name, statements in PLAYS.items()})


main(case)
