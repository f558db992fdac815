"""psycopg opens two nested transaction blocks, and cancels while the inner one's SAVEPOINT waits for a backend. The connection stays open, and can never be used again.

The driver raises OutOfOrderTransactionNesting in place of QueryCanceled, refuses rollback(), and each statement gets 25P02.
Directly a SAVEPOINT never waits: the cancel hits the statement inside, and the connection goes on.

Who meets it: plain use, by a cancel while the pool is full or paused. Any outer block whose first statement is an inner block will do.
Control: there is no inner block.
"""

import contextlib
import threading

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    node = site.proxy(site.postgres())
    client = psycopg.connect(node.url(), autocommit=True)
    node.console("PAUSE")
    waits = lambda: any("waiting" in row for row in node.console("SHOW CLIENTS"))
    raised = []

    def work():
        try:
            with client.transaction(), contextlib.nullcontext() if CONTROL else client.transaction():
                client.execute("SELECT 2")
        except psycopg.Error as error:
            raised.append(error)

    worker = threading.Thread(target=work, daemon=True)
    worker.start()
    if not until(waits):
        raise RuntimeError("nothing waits")
    client.cancel()
    worker.join(20)
    node.console("RESUME")
    try:
        client.rollback()
        client.execute("SELECT 2")
    except psycopg.Error as error:
        expect(False, f"the cancel raised {type(raised[0]).__name__}, and rollback() says: {error}")


main(case)
