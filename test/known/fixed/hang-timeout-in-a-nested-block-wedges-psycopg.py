"""A statement in psycopg's nested block times out while it waits for a backend. The outer block goes on to another, and then commits.

The driver sends DEALLOCATE ALL behind the rollback if it has prepared anything. A pinned client has a backend, and waits at the pause.
Control: it has neither.
"""

import concurrent.futures
import contextlib
import itertools

import psycopg

from rig import CONTROL, expect, main


def play(client, kind):
    try:
        with client.pipeline() if kind[2] else contextlib.nullcontext(), client.transaction():
            for _ in range(2):
                with contextlib.suppress(psycopg.errors.QueryCanceled):
                    with client.transaction():
                        client.execute("SELECT 3")
                    expect(False, "a statement ran in the pause")
    except psycopg.Error as error:
        expect(False, f"prepared, pinned, pipelined = {kind}: {error!r}")


def case(site):
    node = site.proxy(site.postgres(), "--backend-wait", "5m")
    kinds = [(False,) * 3] if CONTROL else list(itertools.product((False, True), repeat=3))
    clients = [psycopg.connect(node.url(), autocommit=True) for _ in kinds]
    for client, (prepared, pinned, _) in zip(clients, kinds):
        client.execute("SELECT pg_advisory_lock_shared(1)" if pinned else "SELECT 2", prepare=prepared)
        client.execute("SET statement_timeout = 1000")
    node.console("PAUSE")
    with concurrent.futures.ThreadPoolExecutor(len(kinds)) as threads:
        list(threads.map(play, clients, kinds))


main(case)
