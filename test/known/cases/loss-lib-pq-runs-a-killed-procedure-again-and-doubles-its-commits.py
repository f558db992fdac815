"""KILL stops a CALL that has committed some of its rows, and the client gets FATAL 57P01. lib/pq sends the CALL again and reports success: rows are doubled.

lib/pq turns any FATAL into driver.ErrBadConn, on which database/sql repeats the statement on a new connection without telling the application.
The node avoids FATAL for that reason wherever something may have committed: the same CALL gets ERROR 08007 if PAUSE ends it, or if its backend is
terminated. With lib/pq 1.12, db.Exec("call payout($1)", 7) and a KILL after the first commit returned nil, and left 8 rows of 7 kinds.
The client here sends lib/pq's messages and follows its rule. Directly, pg_terminate_backend makes lib/pq resend too, but the manual promises otherwise.

Who meets it: an ordinary operation. An operator kills a batch job, which is a procedure or a DO block with a COMMIT inside.
Control: the procedure does not commit, so FATAL is true to the manual and the resend doubles nothing.
"""

from rig import CONTROL, SYNC, Bind, Describe, Execute, Parse, expect, main, until

PROCEDURE = f"""CREATE PROCEDURE payout(k int) LANGUAGE plpgsql AS 'BEGIN
INSERT INTO payment VALUES (k); {"" if CONTROL else "COMMIT;"} PERFORM count(*) FROM ledger; INSERT INTO payment VALUES (k + 1); END'"""


def call(node):
    client = node.wire(client_encoding="UTF8", datestyle="ISO, MDY")
    client.send(Parse("call payout($1)"), Describe("S"), SYNC).read()
    return client.send(Bind(1), Execute(), SYNC)


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE payment (n int)", "CREATE TABLE ledger (n int)", PROCEDURE)
    node = site.proxy(server)
    holder = server.wire()
    holder.must("BEGIN; LOCK ledger")
    client = call(node)
    if not until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted")):
        raise RuntimeError("the procedure does not wait")
    node.console(f"KILL {int.from_bytes(client.key[:4], 'big')}")
    first = reply = client.read()
    holder.must("COMMIT")
    if first.end == "closed" and not first.errors or first.errors and first.errors[0]["V"] == "FATAL":  # driver.ErrBadConn
        reply = call(node).read()
    rows = [n for (n,) in server.sql("SELECT n FROM payment ORDER BY n")]
    expect(len(rows) == len(set(rows)), f"the killed call got {first}, so lib/pq sent it again and got {reply}; the table has {rows}")


main(case)
