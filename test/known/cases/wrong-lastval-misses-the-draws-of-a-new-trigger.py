"""A statement of many rows calls lastval(), and waits for a migration that adds a trigger which draws only at later rows. All its rows get the client's earlier ID.

Directly the rows behind the first draw get the trigger's values.

Who meets it: contrived.
Control: the migration commits before the statement is sent.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE parent (id serial); CREATE TABLE child (n int, parent bigint); CREATE SEQUENCE audit START 1000",
        "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.n >= 3 THEN PERFORM nextval('audit'); END IF; RETURN NEW; END$$",
    )

    def answer(endpoint):
        server.sql("TRUNCATE parent RESTART IDENTITY; ALTER SEQUENCE audit RESTART; DROP TRIGGER IF EXISTS audit ON child")
        client, migration = endpoint.wire(), server.wire()
        client.must("INSERT INTO parent DEFAULT VALUES")
        migration.must("BEGIN; CREATE TRIGGER audit BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION audit()" + "; COMMIT" * CONTROL)
        client.send(Query("INSERT INTO child SELECT n, lastval() FROM generate_series(1, 6) n RETURNING parent"))
        if not CONTROL and not until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'relation'")):
            raise RuntimeError("the statement does not wait")
        migration.query("COMMIT")
        return client.read().gist

    same(answer(server), answer(site.proxy(server)))


main(case)
