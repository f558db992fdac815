"""The database gets a default for a custom setting that nothing reads. From then on a connected client gets 55000 for each read that reaches unproved
code or a setting with a computed name, for as long as it stays. Directly they are answered.

Control: the default is for a built-in setting.
Found by a model testing changes to the pool.
"""

from rig import CONTROL, main, same

READS = "SELECT report(1)", "SELECT claim(name) FROM reports", "SELECT length(query_to_xml('SELECT 1', true, true, '')::text) > 0"


def play(server, endpoint, database):
    server.sql(f"CREATE DATABASE {database}")
    server.sql(
        "CREATE TABLE reports AS SELECT 1 AS id, 'sub' AS name, 'SELECT 5' AS body",
        "CREATE FUNCTION report(n int) RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE r int; BEGIN EXECUTE (SELECT body FROM reports WHERE id = n) INTO r; RETURN r; END $$",
        "CREATE FUNCTION claim(k text) RETURNS text STABLE LANGUAGE sql AS $$ SELECT current_setting('request.jwt.claim.' || k, true) $$",
        database=database,
    )
    crowd = [endpoint.wire(user="app", database=database) for _ in range(9)]
    server.sql(f"ALTER DATABASE {database} SET " + ("work_mem = '8MB'" if CONTROL else "app.release = '2'"))
    answers = []
    for n, client in enumerate(crowd):  # open transactions, so that most need a new backend
        client.must("BEGIN")
        answers.append(client.query(READS[n % 3]).gist)
    return answers[-3:]


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "GRANT pg_read_all_data TO app")
    same(play(server, server, "direct"), play(server, site.proxy(server), "proxied"))


main(case)
