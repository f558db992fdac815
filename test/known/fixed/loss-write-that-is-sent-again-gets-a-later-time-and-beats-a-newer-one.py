"""Two updates of one row, guarded by `at < now()`, wait behind a migration. The older was then sent again with a new now(), and overwrote the newer.

Control: the lock's holder changes no definition.
Found by a model testing merged reads and shared plans.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, same, until

UPDATE = "UPDATE devices SET state = $1, at = now() WHERE id = 1 AND at < now()"


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TABLE devices (id int PRIMARY KEY, state text, at timestamptz); INSERT INTO devices VALUES (1, '', now())",
        "CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.state := lower(NEW.state); RETURN NEW; END$$",
        "CREATE TRIGGER tidy BEFORE UPDATE ON devices FOR EACH ROW EXECUTE FUNCTION tidy()",
    )
    migration, columns = server.wire(), iter(range(100))
    waiters = lambda: int(server.value("SELECT count(*) FROM pg_locks WHERE NOT granted"))

    def send(client, state):
        client.must("BEGIN")
        client.send(Parse(UPDATE), Bind(state), Execute(), SYNC)

    def finish(*clients):
        """Commits each as soon as it has its answer, and returns the errors."""
        clients, codes = list(clients), []
        while clients:
            for client in clients[:]:
                if (reply := client.read(timeout=0.02)).end != "silent":
                    codes += filter(None, [reply.code])
                    client.must("COMMIT")
                    clients.remove(client)
        return codes

    def once(endpoint):
        one, other = endpoint.wire(), endpoint.wire()
        for client in (one, other) * 4:
            send(client, "warm")
            expect(not finish(client), "an update failed")
        migration.must("BEGIN; LOCK devices IN SHARE MODE")
        send(one, "older")
        assert until(lambda: waiters() == 1, 60)
        send(other, "newer")
        assert until(lambda: waiters() == 2, 60)
        migration.must("COMMIT" if CONTROL else f"CREATE INDEX index_{next(columns)} ON devices (state); COMMIT")
        return finish(one, other), server.value("SELECT state FROM devices")

    same([once(server)] * 3, [once(site.proxy(server)) for _ in range(3)], "the device's last state")


main(case)
