"""The SAVEPOINT of a nested psycopg transaction is the first statement to need a backend, and gets none; psycopg reports a "wrong nesting level" in place of 53300, and sends no ROLLBACK.

Control: a plain statement is refused in its place.
"""

import contextlib

import psycopg

from rig import CONTROL, expect, main


def case(site):
    node = site.proxy(site.postgres(), "--max-backends", 4, "--backend-wait", "500ms")
    client = psycopg.connect(node.url(), autocommit=True)
    others = [node.wire() for _ in range(4)]
    for other in others:
        other.query("BEGIN; SELECT 2")
    error = None
    try:
        with client.transaction(), contextlib.nullcontext() if CONTROL else client.transaction():
            client.execute("SELECT 2")
    except psycopg.Error as raised:
        error = raised
    assert error, "nothing was refused"
    status = client.info.transaction_status.name
    expect((error.sqlstate, status) == ("53300", "IDLE"), f"{error!r}, and the connection is {status}")


main(case)
