"""PAUSE returns although a statement waits for a transaction that a client of another paused node has prepared."""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(max_prepared_transactions=5)
    server.sql("CREATE TABLE account AS SELECT 1 AS n")
    first = site.proxy(server)
    second = first if CONTROL else site.proxy(server)
    manager, waiter, console = first.wire(), second.wire(), second.wire(database="pgcarpool")
    manager.must("BEGIN; UPDATE account SET n = 2; PREPARE TRANSACTION 'x'")
    waiter.send(Query("UPDATE account SET n = 3"))
    until(lambda: server.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
    if not CONTROL:
        first.console("PAUSE")
    console.send(Query("PAUSE"))
    until(lambda: not second.ready())
    manager.send(Query("COMMIT PREPARED 'x'"))
    paused = console.read(timeout=60)
    expect(paused.ok, f"PAUSE: {paused}")


main(case)
