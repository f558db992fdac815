"""SELECT 1 / (0 = $1)::int FROM t WHERE id = 2, unnamed, with the value 1. Directly the server computes the constant while it plans, and fails with 22012.
A merged read used a generic plan, found no row, and succeeded.

Control: the read is SELECT 1 / ($1 - 1), whose parameter is not only compared.
Found by a model trying suspected losses.
"""

from rig import CONTROL, main, same

READ = f"SELECT 1 / {'($1 - 1)' if CONTROL else '(0 = $1)::int'} FROM t WHERE id = 2"


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    node = site.proxy(server, "--convoy-from", "0")
    client = node.wire()
    while node.count('pgcarpool_reads_total{outcome="merged"') < 40:
        client.execute(READ, 0)
    same(server.wire().execute(READ, 1).code, client.execute(READ, 1).code, "the error")


main(case)
