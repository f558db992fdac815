"""A client stays connected, with no sign, across a crash that has emptied an unlogged relation which it has used.

- A logged table draws its IDs from an unlogged sequence, by a default, a serial or an identity column. The client gets an ID that it has had before.
- A loader sends BEGIN, ALTER TABLE .. SET UNLOGGED, INSERT, COMMIT, or SELECT .. INTO UNLOGGED. Its confirmed rows are gone.
Directly the connection ends.

Control: all is logged.
Found by a model testing the fixes for failovers.
"""

import contextlib
import os
import signal

from rig import CONTROL, expect, main, until

KIND = "LOGGED" if CONTROL else "UNLOGGED"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE ticket (id serial, note text)", f"ALTER SEQUENCE ticket_id_seq SET {KIND}", "CREATE TABLE staging (v int)", "CREATE TABLE other (v int)"
    )
    node = site.proxy(server)
    drawer, loader, copier = node.wire(), node.wire(), node.wire()
    draw = "INSERT INTO ticket (note) VALUES ('x') RETURNING id"
    first = drawer.must(draw)
    for statement in ("BEGIN", f"ALTER TABLE staging SET {KIND}", "INSERT INTO staging VALUES (1)", "COMMIT"):
        loader.must(statement)
    copier.must(f"SELECT 1 AS v INTO {'' if CONTROL else KIND} copied")
    server.sql("INSERT INTO other VALUES (1)")
    server.await_check()
    victim = server.wire()  # kept open, or its process might end by itself first
    os.kill(int(victim.must("SELECT pg_backend_pid()")[0][0]), signal.SIGKILL)

    def recovered():
        with contextlib.suppress(Exception):
            return node.value("SELECT pg_last_wal_replay_lsn()")

    assert until(recovered, 60)

    wrong = [f"a client has got the ID {first[0][0]} twice"] if drawer.query(draw).rows == first else []
    for client, table in ((loader, "staging"), (copier, "copied")):
        if client.query(f"SELECT count(*) FROM {table}").rows == [("0",)]:
            wrong.append(f"one has outlived its row in {table}")
    expect(not wrong, "; ".join(wrong))


main(case)
