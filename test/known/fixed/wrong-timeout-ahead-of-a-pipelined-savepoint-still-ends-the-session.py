"""A transaction's first statement times out while it waits for a backend. Its client, in psycopg's pipeline, goes on to a nested block.

SAVEPOINT gets 25P02, ROLLBACK TO gets 3B001, and ROLLBACK recovers the session. Control: no nested block.
"""

from rig import CONTROL, main, same


def case(site):
    node = site.proxy(site.postgres(), "--backend-wait", "5m")
    client = node.wire(statement_timeout="300", timeout=120)
    node.wire(database="pgcarpool", timeout=120).must("PAUSE")
    nested = [] if CONTROL else [('SAVEPOINT "_pg3_2"', "25P02", "E"), ('ROLLBACK TO "_pg3_2"', "3B001", "E")]
    for sql, *want in ("BEGIN", None, "T"), ("SELECT 2", "57014", "E"), *nested, ("ROLLBACK", None, "I"), ("SELECT 1", None, "I"):
        reply = client.execute(sql)
        same(want, [reply.code, reply.end], sql)


main(case)
