"""One Query has 700 pairs of `EXECUTE add_order(..); EXECUTE add_line(..)`, as a script or psycopg2's execute_batch with a large page sends them.
The node refuses all of it with 54000. Directly it runs.

Control: 400 pairs.
Found by a model filling the node's bounds.
"""

from rig import CONTROL, main, same

PAIRS = 400 if CONTROL else 700


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE orders (n int)", "CREATE TABLE lines (n int)")
    answers = []
    for client in (server.wire(), site.proxy(server).wire()):
        client.must("PREPARE add_order (int) AS INSERT INTO orders VALUES ($1)")
        client.must("PREPARE add_line (int) AS INSERT INTO lines VALUES ($1)")
        reply = client.query(";".join(f"EXECUTE add_order({n}); EXECUTE add_line({n})" for n in range(PAIRS)))
        answers.append((len(reply.tags), [(error["C"], error["M"]) for error in reply.errors]))
    same(*answers, "statements that ran, and errors")


main(case)
