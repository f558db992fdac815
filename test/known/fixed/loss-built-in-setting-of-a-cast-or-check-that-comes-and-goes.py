"""A client keeps a built-in setting that a cast or a domain's check has made, though that came and went within its transaction."""

from rig import main, same

ENLARGE = "set_config('work_mem', '7MB', false)"

# Each has an expression, the DDL by which it comes to make the setting, and the DDL that undoes that.
PLAYS = (
    ("1::amount", f"ALTER DOMAIN amount ADD CONSTRAINT passing CHECK ({ENLARGE} <> '')", "ALTER DOMAIN amount DROP CONSTRAINT passing"),
    ("'large'::size::text", "CREATE CAST (size AS text) WITH FUNCTION enlarge", "DROP CAST (size AS text)"),
)


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE DOMAIN amount AS int",
        "CREATE TYPE size AS ENUM ('large')",
        f"CREATE FUNCTION enlarge(size) RETURNS text LANGUAGE sql AS $$SELECT {ENLARGE}$$",
    )

    def play(endpoint, expression, comes, goes):
        client, query = endpoint.wire(), f"SELECT {expression} FROM pg_am LIMIT 1"  # a new lock makes the backend hear of the DDL
        for sql in query, query, query, "BEGIN; SELECT 2":
            client.must(sql)
        server.sql(comes)
        client.must(query)
        server.sql(goes)
        client.must("COMMIT")
        return client.must("SHOW work_mem")[0][0]

    direct, proxied = ([play(endpoint, *steps) for steps in PLAYS] for endpoint in (server, site.proxy(server)))
    if direct != ["7MB"] * len(PLAYS):
        raise RuntimeError(direct)
    same(direct, proxied, "work_mem")


main(case)
