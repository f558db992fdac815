"""A client's prepared DELETE or INSERT changes the table that its own table shadows, after another client prepared the same text.

Control: the other client's text differs by a comment.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

OTHER = " -- other" if CONTROL else ""


def must(client, *messages):
    if not (reply := client.send(*messages, SYNC).read()).ok:
        raise RuntimeError(reply)
    time.sleep(0.1)  # so that the next client finds the same backend free


def run(client, sql):
    must(client, Parse(sql), Bind(), Execute())


def temporary_table(server, endpoint):
    """The worker clears its own temporary table in each transaction. Returns what is left in the permanent one."""
    server.sql("DROP TABLE IF EXISTS staging", "CREATE TABLE staging AS SELECT generate_series(1, 3) n")
    delete = "DELETE FROM staging WHERE n > $1"
    worker, other = endpoint.wire(), endpoint.wire()
    for turn in range(3):
        run(worker, "BEGIN")
        run(worker, "CREATE TEMP TABLE staging (n int) ON COMMIT DROP")
        if turn == 0:
            must(worker, Parse(delete, "clear"))
        must(worker, Bind(0, statement="clear"), Execute())
        run(worker, "COMMIT")
        must(other, Parse(delete + OTHER, f"trim{turn}"), Bind(100, statement=f"trim{turn}"), Execute())
    return server.sql("SELECT n FROM public.staging ORDER BY n")


def table_made_since(server, endpoint):
    """A tenant gets its own table, and then a new client inserts. Returns the tables in which its rows are."""
    server.sql("DROP SCHEMA IF EXISTS tenant CASCADE", "CREATE SCHEMA tenant", "DROP TABLE IF EXISTS event", "CREATE TABLE event (who text)")
    insert = "INSERT INTO event SELECT $1::text"
    other = endpoint.wire(search_path="tenant, public")
    must(other, Parse(insert + OTHER, "add"), Bind("old", statement="add"), Execute())
    server.sql("CREATE TABLE tenant.event (who text)")
    new = endpoint.wire(search_path="tenant, public")
    run(other, "BEGIN")  # keeps its backend busy while the new client prepares
    must(new, Parse(insert, "add"))
    run(other, "COMMIT")
    for _ in range(3):
        must(new, Bind("new", statement="add"), Execute())
    return server.sql("SELECT 'public' FROM public.event WHERE who = 'new' UNION ALL SELECT 'tenant' FROM tenant.event WHERE who = 'new'")


def case(site):
    server = site.postgres()
    plays = temporary_table, table_made_since
    direct = {play.__name__: play(server, server) for play in plays}
    if direct != {"temporary_table": [("1",), ("2",), ("3",)], "table_made_since": [("tenant",)] * 3}:
        raise RuntimeError(direct)
    same(direct, {play.__name__: play(server, site.proxy(server)) for play in plays}, "rows")


main(case)
