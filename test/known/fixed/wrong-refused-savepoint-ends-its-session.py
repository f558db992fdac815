"""The first statement in psycopg's nested transaction blocks gets no backend. The driver reports the cause, and its connection goes on.

Control: there is no inner block.
"""

import contextlib

import psycopg

from rig import CONTROL, main, same


def case(site):
    node = site.proxy(site.postgres(), "--backend-wait", "5m")
    client = psycopg.connect(node.url(), autocommit=True, options="-c statement_timeout=500")
    console = node.wire(database="pgcarpool", timeout=120)
    console.must("PAUSE")
    code = None
    try:
        with client.transaction(), contextlib.nullcontext() if CONTROL else client.transaction():
            client.execute("SELECT 2")
    except psycopg.Error as error:
        code = error.sqlstate
    same(("57014", "IDLE"), (code, client.info.transaction_status.name))


main(case)
