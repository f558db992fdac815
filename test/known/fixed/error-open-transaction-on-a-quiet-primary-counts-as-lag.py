"""All readers of a standby are ended for max-lag, and new ones are refused, although it has every commit and has replayed all that it can.

A transaction on a quiet primary writes some pages of log and stays open. PostgreSQL writes that out only up to a page boundary, in the middle
of a record, until the next commit or for up to 15 s. The node takes that position for the primary's, and no standby can replay up to it.

Control: the transaction commits.
Found by a model testing the operator's tools.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v text)")
    standby = primary.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--standby", "--max-lag", "5s")
    reader, writer = node.wire(), primary.wire()
    for _ in range(2):  # the server's next running-transactions record may come first
        writer.must("BEGIN")
        writer.must("INSERT INTO t SELECT repeat('x', 500) FROM generate_series(1, 100)")
        if CONTROL:
            writer.must("COMMIT")
        left = until(lambda: not node.ready(), 8, step=0.2)
        answer = reader.query("SELECT count(*) FROM t")
        expect(
            answer.ok,
            f"the standby has all {primary.value('SELECT count(*) FROM t')} committed rows, and its reader gets {answer}; /readyz: {left and node.get('/readyz')[1]}",
        )
        writer.query("COMMIT")
        time.sleep(0.5)


main(case)
