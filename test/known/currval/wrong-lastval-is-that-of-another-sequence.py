"""After an insert whose default draws from two sequences, or skips a draw for a NULL, lastval() is not the value that was drawn last.

Control: the default draws in the order in which the sequences were made, the value is not NULL, and the two sequences' values differ.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    first, second = ("region", "item") if CONTROL else ("item", "region")

    def connect(endpoint):
        server.sql(
            "DROP SCHEMA public CASCADE; CREATE SCHEMA public",
            f"CREATE SEQUENCE {first}; CREATE SEQUENCE {second}; SELECT setval('region', 500)",
            "CREATE TABLE ticket (note text, code text DEFAULT nextval('region') || '-' || nextval('item'))",
            "CREATE TABLE invoice (id bigserial, code text)",
        )
        return endpoint.wire()

    def two_sequences(client):
        code = client.must("INSERT INTO ticket (note) VALUES ('x') RETURNING code")[0][0]
        return client.must("SELECT lastval()") == [(code.split("-")[1],)]

    def null_prefix(client):
        prefix = "A" if CONTROL else None
        [(key, code)] = client.execute("INSERT INTO invoice (code) VALUES ($1 || nextval('region')::text) RETURNING id, code", prefix).rows
        return client.must("SELECT lastval()") == [(code[1:] if code else key,)]

    def equal_values(client):
        client.must(f"SELECT nextval('{'region' if CONTROL else 'item'}'), nextval('invoice_id_seq')")
        client.must("SELECT setval('item', 70)")
        return client.must("SELECT lastval()") == [("1",)]

    plays = two_sequences, null_prefix, equal_values
    direct = {play.__name__: play(connect(server)) for play in plays}
    if not all(direct.values()):
        raise RuntimeError(direct)
    same(direct, {play.__name__: play(connect(node)) for play in plays}, "whether lastval is the last value drawn")


main(case)
