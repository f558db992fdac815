"""PAUSE returns although a statement waits for the advisory lock of a client that a fence holds back."""

import time

from rig import CONTROL, HOST, Query, expect, main, until


def case(site):
    old = site.postgres()
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable", "--backend-wait", "3s", "--session-silence", "1h")
    console, holder, waiter = node.wire(database="pgcarpool"), node.wire(), node.wire()
    holder.must("SELECT pg_advisory_lock(1)")
    waiter.send(Query("SELECT pg_advisory_xact_lock(1)"))
    until(lambda: old.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
    if not CONTROL:
        old.configure(default_transaction_read_only="on")
        old.sql("SELECT pg_reload_conf()")
        until(lambda: "read-only" in node.get("/readyz")[1])
    holder.send(Query("SELECT pg_advisory_unlock(1)"))
    time.sleep(0.5)
    paused = console.query("PAUSE", timeout=60)
    expect(paused.ok, f"PAUSE: {paused}; the unlock: {holder.read(timeout=1)}; the waiter: {waiter.read(timeout=1)}")


main(case)
