"""With no backend free for a look-up, a function that the node had not read found none of its client's prepared statements.

Control: the role has no limit, so that the look-up gets a backend.
Found by a model testing at the limits.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        f"CREATE ROLE app LOGIN CONNECTION LIMIT {-1 if CONTROL else 3}",
        "CREATE TABLE jobs AS SELECT 1 AS id; GRANT ALL ON jobs TO app",
        "CREATE FUNCTION is_prepared(n text) RETURNS bool LANGUAGE sql AS 'SELECT count(*) > 0 FROM pg_prepared_statements WHERE name = n'",
        "CREATE FUNCTION run() RETURNS int LANGUAGE plpgsql AS $$DECLARE r int; BEGIN EXECUTE 'EXECUTE five' INTO r; RETURN r; END$$",
    )

    def play(endpoint):
        workers, client = [endpoint.wire(user="app") for _ in range(2)], endpoint.wire(user="app")
        for worker in workers:
            worker.must("BEGIN; SELECT id FROM jobs")
        client.must("PREPARE five AS SELECT 5")
        client.must("BEGIN; SELECT id FROM jobs")
        answers = [client.query(call).gist for call in ("SELECT is_prepared('five')", "SELECT run()")]
        for each in (*workers, client):
            each.must("ROLLBACK")
            each.close()
        return answers

    direct = play(server)
    same(direct, play(site.proxy(server)), "is_prepared and run")


main(case)
