"""Two clients give an anyelement argument rows of no named type. Neither may meet the type of the other's field."""

from rig import main, same


def play(endpoint):
    clients = {row: endpoint.wire() for row in ("1", "'a'::text")}
    return {client.query(f"SELECT first_of(ROW({row}))").code for _ in range(12) for row, client in clients.items()}


def case(site):
    server = site.postgres()
    server.sql("CREATE FUNCTION first_of(r anyelement) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN r.f1::text; END$$")
    same(play(server), play(site.proxy(server)))


main(case)
