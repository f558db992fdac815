"""With synchronous_commit off, a query that writes through a domain or an operator that it only implies waits for the standby.

Control: each query names the domain or the operator, and waits for the standby.
"""

from rig import CONTROL, expect, main, until

QUERIES = {  # and their controls
    "SELECT by_column()": "SELECT by_name()",
    """SELECT json_populate_record(t, '{"a": 2}') FROM things t""": """SELECT json_populate_record(NULL::things, '{"a": 2}')""",
    "SELECT array_append(ARRAY[a], '2') FROM things": "SELECT array_append(ARRAY[a], '2'::noted) FROM things",
    "COPY (SELECT 1 FROM things WHERE p IN (1)) TO STDOUT": "COPY (SELECT 1 FROM things WHERE p = 1) TO STDOUT",
}


def case(site):
    server = site.postgres()
    server.sql("""CREATE TABLE audit (query text);
        CREATE FUNCTION note() RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN true; END';
        CREATE DOMAIN noted AS int CHECK (note());
        CREATE TABLE things (a noted, p point); INSERT INTO things VALUES (1, '1,1');
        CREATE FUNCTION by_column() RETURNS int LANGUAGE plpgsql AS 'DECLARE v things.a%TYPE := 1; BEGIN RETURN 1; END';
        CREATE FUNCTION by_name() RETURNS int LANGUAGE plpgsql AS 'DECLARE v noted := 1; BEGIN RETURN 1; END';
        CREATE FUNCTION equal(point, int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN note(); END';
        CREATE OPERATOR = (leftarg = point, rightarg = int, function = equal); TRUNCATE audit""")
    standby = server.backup(standby=True).start()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    assert until(lambda: server.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(server)
    clients = {query: node.wire(synchronous_commit="off") for query in (QUERIES.values() if CONTROL else QUERIES)}
    standby.stop()
    told = [query for query, client in clients.items() if client.query(query, timeout=3).ok]
    assert all((query,) in server.sql("TABLE audit") for query in told)
    server.stop("immediate")
    standby.start().promote()
    lost = [query for query in told if (query,) not in standby.sql("TABLE audit")]
    expect(not lost, f"these succeeded, and after the failover their rows are gone: {lost}")


main(case)
