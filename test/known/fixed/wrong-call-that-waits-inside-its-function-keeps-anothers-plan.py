"""A new client's call waits for a lock inside its function, while a migration adds an overload. A new direct session finds that overload.
No look ahead of the Execute can see it, so the call must not run on another client's plans.

Control: the overload is there before the call.
Found by a model trying out a fix.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until

SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE log (n int);
CREATE FUNCTION price(numeric) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'old'; END$$;
CREATE FUNCTION sell(n int) RETURNS text LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES (n); RETURN price(n); END$$"""
OVERLOAD = "CREATE FUNCTION price(int) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'new'; END$$"


def case(site):
    server = site.postgres(autovacuum="off")
    migration = server.wire()

    def call(client):
        client.send(Bind(1, statement="s"), Execute(), SYNC)

    def once(endpoint):
        server.sql(SCHEMA)
        clients = [endpoint.wire() for _ in range(3)]
        for client in clients:
            client.send(Parse("SELECT sell(g) FROM generate_series(1, $1::int) g", name="s"), SYNC)
            assert client.read().ok
        for client in clients[:2] * 10:
            call(client)
            assert client.read().ok
        migration.must(f"{OVERLOAD}; COMMIT; BEGIN; LOCK log" if CONTROL else f"BEGIN; LOCK log; {OVERLOAD}")
        call(clients[2])
        assert until(lambda: server.value("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1", 60)
        migration.must("COMMIT")
        return clients[2].read().gist

    same([once(server)] * 3, [once(site.proxy(server)) for _ in range(3)], "the newcomer's answer")


main(case)
