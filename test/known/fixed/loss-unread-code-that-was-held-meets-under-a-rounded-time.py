"""A function is in another language, so the node cannot read it. That inserts a reading with DO NOTHING, under a key with now() in tenths of a second.
Four calls come 0.4 s apart during a PAUSE. They started together, and some were dropped. The node may refuse one instead, which must then have no effect.
In a database that has no key with a time, it must refuse none.

Who meets it: such a key behind a language other than SQL and PL/pgSQL.
Control: the key is an ID.
"""

import time

from rig import CONTROL, Query, expect, main

CALLS = 4


def play(server, node, may_refuse):
    clients = [node.wire() for _ in range(CALLS)]
    node.console("PAUSE")
    for client in clients:
        client.send(Query("SELECT report()"))
        time.sleep(0.4)  # the device's own pace
    node.console("RESUME")
    replies = [client.read() for client in clients]
    expect(all(reply.ok or reply.code == "40001" and may_refuse for reply in replies), f"{replies}")
    accepted, stored = sum(reply.ok for reply in replies), len(server.sql("DELETE FROM reading RETURNING 1"))
    expect(accepted == stored, f"{accepted} of {CALLS} readings were accepted in a pause, and {stored} stored")
    clients[0].insist(Query("SELECT report()"))
    expect(server.sql("DELETE FROM reading RETURNING 1"), "a later reading is not stored")
    for client in clients:
        client.close()


def case(site):
    server = site.postgres(fsync="off")
    server.sql(
        "CREATE TABLE reading (id serial PRIMARY KEY, at timestamp(1) DEFAULT now())",
        "CREATE LANGUAGE plv8 HANDLER plpgsql_call_handler",  # PL/pgSQL under a name that the node does not read
        "CREATE FUNCTION report() RETURNS void LANGUAGE plv8 AS 'BEGIN INSERT INTO reading DEFAULT VALUES ON CONFLICT DO NOTHING; END'",
    )
    node = site.proxy(server, "--max-hold", "1s")
    play(server, node, may_refuse=False)
    if not CONTROL:
        server.sql("ALTER TABLE reading ADD UNIQUE (at)")
        play(server, node, may_refuse=True)


main(case)
