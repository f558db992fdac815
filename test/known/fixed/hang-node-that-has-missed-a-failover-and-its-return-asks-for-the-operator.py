"""The primary fails over with a loss of commits, and back again, before a node has used the one in between. All hosts answer, and the node goes on.

The standby follows the new primary, so its position is no sign that it has the lost commits.
Control: no commit is lost.
Found by a model checking a record of clients under faults.
"""

import shutil
import signal

from rig import CONTROL, HOST, expect, main, until


def rebuild(server, source):
    shutil.rmtree(server.data)
    server.program("pg_basebackup", "-h", HOST, "-p", source.port, "-U", "postgres", "-N", "-c", "fast", "-R", "-D", server.data)
    server.configure()
    server.start()
    assert until(lambda: source.sql("SELECT FROM pg_stat_replication WHERE state = 'streaming'"), 60)


def case(site):
    first = site.postgres(autovacuum="off")
    first.sql("CREATE TABLE t (v int)")
    second = first.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{first.port},{HOST}:{second.port}/postgres?sslmode=disable")
    if not CONTROL:
        second.stop()
    node.sql("INSERT INTO t VALUES (1)")
    first.await_check()
    node.signal(signal.SIGSTOP)
    first.stop("immediate")
    if not CONTROL:
        second.start()
    second.promote()
    rebuild(first, second)
    second.stop()
    first.promote()
    rebuild(second, first)
    node.signal(signal.SIGCONT)
    expect(until(lambda: len(node.taken()) == 2, 30), f"all hosts answer, and the node says: {node.get('/readyz')[1]}")


main(case)
