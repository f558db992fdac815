"""One function with an exception handler, which nobody calls, makes each read of clients that differ in a startup parameter cost
the server a login. Other clients of the role, who have no such parameter, wait in the same line for seconds.

With 3,000 tenants at 1,500 statements a second, the node did 400 a second, opened 215 backends a second, and a plain client's reads waited 14 s.

Control: the same function without its handler.
Found by a model testing at the limits.
"""

import resource
import selectors
import threading
import time

from rig import CONTROL, Query, expect, main

TENANTS, ROUNDS = 200, 5


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres(max_connections=100)
    handler = "" if CONTROL else "EXCEPTION WHEN invalid_text_representation THEN RETURN NULL;"
    server.sql(
        "CREATE TABLE plans AS SELECT n AS id, 'plan ' || n AS name FROM generate_series(0, 9) n",
        f"CREATE FUNCTION try_int(t text) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN t::int; {handler} END$$",
    )
    node = site.proxy(server)
    read = Query("SELECT name FROM plans WHERE id = 1")
    tenants = [node.wire(search_path=f"tenant_{n},public") for n in range(TENANTS)]
    plain, waits, over = node.wire(), [], threading.Event()

    def stand_by():
        while not over.wait(0.3):
            sent = time.monotonic()
            plain.send(read).read(timeout=60)
            waits.append(time.monotonic() - sent)

    threading.Thread(target=stand_by, daemon=True).start()
    ready, left, failed = selectors.DefaultSelector(), {}, 0
    before, began = node.count("pgcarpool_backend_dials_total"), time.monotonic()
    for client in tenants:
        ready.register(client.send(read).socket, selectors.EVENT_READ, client)
        left[client] = ROUNDS
    while ready.get_map() and time.monotonic() < began + 90:
        for key, _ in ready.select(1):
            client = key.data
            failed += client.read().rows != [("plan 1",)]
            left[client] -= 1
            ready.unregister(client.socket)
        if not ready.get_map():
            for client in tenants:
                if left[client]:
                    ready.register(client.send(read).socket, selectors.EVENT_READ, client)
    logins, took = node.count("pgcarpool_backend_dials_total") - before, time.monotonic() - began
    over.set()
    told = f"{TENANTS * ROUNDS} reads cost {logins:.0f} logins and took {took:.1f} s; a client with no parameter waited {max(waits, default=0):.1f} s; {failed} failed"
    expect(logins < TENANTS * ROUNDS / 5 and not failed, told)
    return told


main(case)
