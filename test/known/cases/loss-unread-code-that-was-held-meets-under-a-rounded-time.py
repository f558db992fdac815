"""A function executes a text from a table, so the node cannot read it. That inserts a reading with DO NOTHING, under a key with now() in tenths of a second.
Four calls come 0.4 s apart during a PAUSE. They start together, and some are dropped, as they are directly if the link stalls for as long.

Who meets it: such a key behind SQL that is built at run time, or a language other than SQL and PL/pgSQL.
Control: the key keeps its microseconds.
Shows by chance.
"""

import time

from rig import CONTROL, Query, expect, main

CALLS = 4


def dropped(server, endpoint, hold, release):
    clients = [endpoint.wire() for _ in range(CALLS)]
    hold()
    for client in clients:
        client.send(Query("SELECT report()"))
        time.sleep(0.4)  # the device's own pace
    release()
    accepted = sum(client.read().ok for client in clients)
    return accepted - len(server.sql("DELETE FROM reading RETURNING 1"))


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        f"CREATE TABLE reading (at timestamp{'' if CONTROL else '(1)'} DEFAULT now() PRIMARY KEY)",
        "CREATE TABLE job AS SELECT 'INSERT INTO reading DEFAULT VALUES ON CONFLICT DO NOTHING' AS sql",
        "CREATE FUNCTION report() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT sql FROM job); END'",
    )
    link, node = site.relay(server), site.proxy(server)
    direct = dropped(server, link, link.up.clear, link.up.set)
    proxied = dropped(server, node, lambda: node.console("PAUSE"), lambda: node.console("RESUME"))
    expect(proxied == 0, f"of {CALLS} readings, {proxied} were dropped in a pause, and {direct} directly behind a stalled link")


main(case)
