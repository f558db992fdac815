"""Clients log in with ignore_system_indexes = on, or the server has it. A migration adds an overload, or a table earlier in the path. A new client then
borrows the others' plan: it stores the old overload's value, and writes to the hidden table. A new direct session finds the new ones.

Control: the setting is off.
Found by a model trying suspected losses.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

SCHEMA = """DROP SCHEMA IF EXISTS app, public CASCADE; CREATE SCHEMA public; CREATE SCHEMA app; CREATE TABLE t (id int); INSERT INTO t VALUES (1); CREATE TABLE log (a text);
CREATE FUNCTION f(numeric) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'old'; END$$;
CREATE FUNCTION note(n int) RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM FROM t WHERE id = n; INSERT INTO log SELECT f(n); END$$"""
CHANGES = {
    "overload": "CREATE FUNCTION public.f(int) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'new'; END$$",
    "table": "CREATE TABLE app.log (a text)",
}
LOGIN = {"search_path": "app,public", "ignore_system_indexes": "off" if CONTROL else "on"}
RUN = Bind(1, statement="s"), Execute(), SYNC


def stored(server, endpoint, change):
    server.sql(SCHEMA)
    *crowd, newcomer = clients = [endpoint.wire(**LOGIN) for _ in range(3)]
    migration = server.wire()
    for client in clients:
        assert client.send(Parse("SELECT note($1) FROM generate_series(1, 1)", "s"), SYNC).read().ok
    for client in crowd * 8:
        assert client.send(*RUN).read().ok
    migration.must(f"DELETE FROM log; {change}")
    assert newcomer.send(*RUN).read().ok
    for client in clients:
        client.close()
    return server.sql("TABLE public.log")


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    node = site.proxy(server)
    for _ in range(3):  # plans are offered for a quarter of a second
        same(
            *({name: stored(server, endpoint, change) for name, change in CHANGES.items()} for endpoint in (server, node)), "the newcomer's rows in public.log"
        )


main(case)
