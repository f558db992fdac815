"""After a switchover by the read-only fence, a restarted node waits for an operator although all hosts answer and no row is missing.

The operator pauses, sets default_transaction_read_only on the old primary, promotes the standby and resumes, all by the manual. The old primary stays up, fenced.
Its autovacuum then analyzes a table, which commits a transaction. A node that restarts now says that the true primary "lacks rows that" the old one has,
and advises to promote that. It stays so until the new primary has committed under the same ID, which nobody can do through that node. The release starts.

Control: autovacuum is off.
Found by a model testing the fixes for failovers.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")  # until after the switchover, in place of a wait for its next round
    old.sql("CREATE TABLE t (v int)")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable")
    node.sql("INSERT INTO t SELECT generate_series(1, 1000)")
    old.await_check()
    node.console("PAUSE")
    old.sql("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
    assert until(lambda: new.value("SELECT count(*) FROM t") == "1000")
    new.promote()
    assert until(lambda: node.count("pgcarpool_primary_generation") == 2)
    node.console("RESUME")
    assert node.value("SELECT count(*) FROM t") == "1000"
    if not CONTROL:
        old.sql("ALTER SYSTEM SET autovacuum = on", "ALTER SYSTEM SET autovacuum_naptime = 1", "SELECT pg_reload_conf()")
        assert until(lambda: old.sql("SELECT FROM pg_stat_user_tables WHERE autoanalyze_count > 0"), 90)
        time.sleep(1)
    node.process.terminate()
    node.process.wait()
    node.wait = False
    node.start()
    expect(until(node.ready, 60), f"the restarted node says: {node.get('/readyz')[1]}")


main(case)
