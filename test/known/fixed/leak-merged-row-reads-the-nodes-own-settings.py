"""A merged insert that read a setting named `pgcarpool.*` got what the flush keeps there, such as other clients' IDs.

Control: the setting has another prefix.
"""

from rig import CONTROL, Query, main, same

READ = f"coalesce(current_setting('{'app' if CONTROL else 'PGcarpool'}.drawn', true), '')"
TABLES = {
    "by_value": ("text", READ),
    "by_default": (f"text DEFAULT {READ}", "DEFAULT"),
    "by_function": ("text", "peek()"),
}


def play(endpoint):
    clients, seen = [endpoint.wire() for _ in range(20)], set()
    for table, (_, value) in TABLES.items():
        for _ in range(5):
            for client in clients:
                client.send(Query(f"INSERT INTO {table} (n, seen) VALUES (1, {value}) RETURNING seen"))
            seen |= {(table, *client.read().rows) for client in clients}
    return seen


def case(site):
    server = site.postgres(fsync="off")
    server.sql(f"CREATE FUNCTION peek() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN {READ}; END$$")
    server.sql(*(f"CREATE TABLE {table} (id serial, n int, seen {column})" for table, (column, _) in TABLES.items()))
    same(play(server), play(site.proxy(server)))


main(case)
