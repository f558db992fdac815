"""A newly replaced function sets search_path, and its backend is lost just after. The session goes on without it, into the wrong table.

Control: the link does not break.
"""

import threading

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link)
    server.sql("CREATE SCHEMA acme", "CREATE TABLE acme.invoice (n int)", "CREATE TABLE public.invoice (n int)")
    define = "CREATE OR REPLACE FUNCTION public.enter(tenant text) RETURNS text LANGUAGE plpgsql AS $$BEGIN {} RETURN upper(tenant); END$$"
    connection, answered = threading.local(), threading.Event()  # the relay has a thread for each direction of each connection

    def cut_after_answer(direction, data):
        if getattr(connection, "answered", False):
            return CONTROL
        if direction == "down" and b"ACME" in data:
            connection.answered = True
            answered.set()
        return True

    server.sql(define.format(""))
    client = node.wire()
    for _ in range(3):
        client.must("SELECT enter('warm')")
    server.sql(define.format("PERFORM set_config('search_path', tenant, false);"))
    link.inspect = cut_after_answer
    enter = client.query("SELECT enter('acme')")
    if not answered.is_set():
        raise RuntimeError(f"the answer did not cross the link: {enter}")
    if not enter.ok:
        return f"the client was told: {enter}"

    insert = client.query("INSERT INTO invoice (n) VALUES (1)")
    misplaced = server.sql("SELECT n FROM public.invoice")
    expect(not misplaced, f"enter('acme') succeeded, and the next insert ({insert}) went into public.invoice")


main(case)
