"""A client that holds an advisory lock opens a psycopg transaction block in a pause. Its BEGIN is refused with the status "failed", and the connection stays so for good.

The driver has counted the block but never leaves it, so it sends no ROLLBACK and refuses rollback(). After RESUME each statement gets 25P02,
while the session keeps its lock: a leader that can do no work, and that no other can replace. Directly a BEGIN does not fail.

Who meets it: an ordinary operation: a pause that outlasts backend-wait or the client's statement_timeout, with a pinned client in autocommit.
Control: the client holds no lock. The node then answers its BEGIN, and refuses the statement inside the block.
"""

import psycopg

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--backend-wait", "10s")
    client = psycopg.connect(node.url(), autocommit=True)
    if not CONTROL:
        client.execute("SELECT pg_advisory_lock(1)")

    def work():
        try:
            with client.transaction():
                client.execute("SELECT 2")
        except psycopg.Error as error:
            return error.sqlstate
        return None

    node.console("PAUSE")
    if (refusal := work()) != "57P03":
        raise RuntimeError(f"in the pause it got {refusal}")
    node.console("RESUME")
    later = [work() for _ in range(3)]
    locks = server.value("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")
    expect(client.closed or not any(later), f"after RESUME three transactions got {later}, the connection is open, and it holds {locks} lock")


main(case)
