"""A role with `CONNECTION LIMIT 2` keeps a custom setting that is made by SQL from a table."""

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres()
    server.sql(
        f"CREATE ROLE app LOGIN CONNECTION LIMIT {-1 if CONTROL else 2}",
        "CREATE TABLE commands AS SELECT 'SET app.tenant = 7' AS sql; GRANT SELECT ON commands TO app",
        "CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$ DECLARE c text := (SELECT sql FROM commands); BEGIN EXECUTE c; END $$",
    )
    answers = []
    for target in (server, site.proxy(server)):
        client = target.wire(user="app")
        client.must("SELECT run()")
        answers.append(client.must("SELECT current_setting('app.tenant', true)"))
        client.close()
        if target is server:  # its backend counts against the limit
            assert until(lambda: not server.sql("SELECT FROM pg_stat_activity WHERE usename = 'app'"))
    same(*answers)


main(case)
