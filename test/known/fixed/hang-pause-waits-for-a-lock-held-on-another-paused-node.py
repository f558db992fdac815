"""PAUSE returns although a statement waits for the advisory lock of a client whose node is paused."""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    first = site.proxy(server)
    second = first if CONTROL else site.proxy(server)
    holder, waiter, console = first.wire(), second.wire(), second.wire(database="pgcarpool")
    holder.must("SELECT pg_advisory_lock(1)")
    waiter.send(Query("SELECT pg_advisory_lock(1)"))
    until(lambda: server.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
    if not CONTROL:
        first.console("PAUSE")
    console.send(Query("PAUSE"))
    until(lambda: not second.ready())
    holder.send(Query("SELECT pg_advisory_unlock(1)"))
    paused = console.read(timeout=60)
    expect(paused.ok, f"PAUSE: {paused}")


main(case)
