"""A custom setting that a statement could make, but has not, reads as NULL although other clients have made it. Clients that are sure to make it share backends."""

from rig import expect, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE FUNCTION sign_in(who text) RETURNS void LANGUAGE plpgsql AS $$BEGIN IF who != '' THEN PERFORM set_config('app.who', who, false); END IF; END$$"
    )
    enter = "CREATE OR REPLACE FUNCTION enter(who text) RETURNS void STRICT LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('app.who', who, false){}; END$$"
    server.sql(enter.format(""))
    read = "SELECT current_setting('app.who', true)"
    firsts = (
        ("SELECT sign_in('')",),
        ("SELECT enter('')",),
        ("SELECT enter(NULL)",),
        ("SELECT enter($1)", None),
        (read + ", set_config('app.who', 'bob', true)",),
        (read + "; SET app.who = 'bob'",),
        ("SELECT set_config('app.who', 'bob', false) WHERE false",),
        ("SELECT set_config('role', 'nobody', true), set_config('app.who', 'bob', true)",),
        ("SELECT set_config('app.who', 'bob', true), set_config('role', 'nobody', true)",),
        ("SET app.who = 'bob', 'eve'",),
        ("SET app.who = ''",),
        ("SET app.who = 'bob'; SELEKT",),
        ("SET app.who = 'bob'; SET ROLE nobody; SET app.who = 'eve'",),
        ("BEGIN; SET LOCAL ROLE nobody; SET LOCAL app.who = 'bob'",),
        ("BEGIN; SET LOCAL app.who = 'bob'; SELECT 1 / 0",),
        ("SELECT set_config('app.who', $1, true)", "bob"),
        ("SELECT set_config('app.who', $1, true)", "b\0b"),
    )

    def visit(endpoint, sql, *values):
        client = endpoint.wire()
        first = client.execute(sql, *values) if values else client.query(sql)
        client.must("ROLLBACK")
        seen = first.gist, client.must(read)
        pid = client.must("SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0]
        client.must(";")  # answered once the backend is free again
        client.close()
        return seen, pid

    proxy = site.proxy(server)
    pids = {visit(proxy, *first)[1] for first in (("SET app.who = 'ann'",), ("SELECT enter('ann')",), firsts[-2]) * 10}
    expect(len(pids) < 10, f"30 clients took {len(pids)} backends")
    for first in firsts:
        visit(proxy, "SELECT sign_in('ann')")
        same(visit(server, *first)[0], visit(proxy, *first)[0], first[0])
    server.sql(enter.format(" WHERE false"))
    same(*(visit(endpoint, "SELECT enter('bob')")[0] for endpoint in (server, proxy)), "a replaced function")


main(case)
