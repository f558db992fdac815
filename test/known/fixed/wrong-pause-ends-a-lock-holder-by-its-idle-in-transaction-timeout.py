"""A PAUSE of twelve seconds ends a client that holds an advisory lock, and frees the lock, if idle_in_transaction_session_timeout is shorter.

The client is psycopg, idle when the pause begins. It then runs one statement, and never idles in its transaction. Its BEGIN now passes the
pause and reaches the server; its statement is held in the node, so the server takes it for idle and ends it. transaction_timeout does the same.
New: the released program holds the BEGIN, and is right.

Who meets it: an ordinary PAUSE that is longer than that timeout, with any pinned client: a leader's lock, a temporary table, unproved code.
Control: the client has no such timeout.
"""

import threading

import psycopg

from rig import CONTROL, Bug, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE job (n int)")
    node = site.proxy(server)
    leader = psycopg.connect(node.url(), options=f"-c idle_in_transaction_session_timeout={0 if CONTROL else 10000}")
    leader.execute("SELECT pg_advisory_lock(1)")
    leader.commit()
    node.console("PAUSE")
    threading.Timer(12, node.console, ["RESUME"]).start()
    try:
        leader.execute("INSERT INTO job VALUES (1)")
        leader.commit()
    except psycopg.Error as error:
        raise Bug(f"the leader got {error.sqlstate} {error}; a rival gets its lock: {server.value('SELECT pg_try_advisory_lock(1)')}")


main(case)
