"""A domain's check calls an IMMUTABLE function that reads a custom setting; each client must be checked against its own."""

from rig import main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE FUNCTION tenant() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN current_setting('app.tenant'); END$$",
        "CREATE DOMAIN own AS text CHECK (VALUE = tenant())",
    )

    def play(endpoint):
        clients = {name: endpoint.wire() for name in "ab"}
        return [client.query(f"BEGIN; SET LOCAL app.tenant = {name}; SELECT '{name}'::own; END").code for _ in range(3) for name, client in clients.items()]

    same(play(server), play(site.proxy(server)))


main(case)
