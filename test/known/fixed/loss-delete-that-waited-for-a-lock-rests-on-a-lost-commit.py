"""A DELETE by key is told that the row is gone, and after a crash the row is back.

Another session deletes the row with synchronous_commit = off. A merged DELETE that comes behind that commit gets its count of 0
only once the commit is durable. But one that comes a moment earlier waits for the row's lock, is handed back to its session, and gets
its 0 at once. That is the usual way to lose a race for a row. The campaign met the same for UPDATE .. AND n = $3, and for statements that
passed through because their form could not be studied while the standby was away. A client cannot tell which way its statement went.

Who meets it: an ordinary fault (a crash or failover), where some writer commits asynchronously or has its wait for the standby cancelled.
The campaign also met it with neither: the primary restarted while its standby was away, which shows the commits that were waiting, and was then replaced.
Control: the other session commits before the DELETE is sent, so that it needs no lock and stays in its batch.
"""

import os
import signal

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off", bgwriter_lru_maxpages=0)
    server.sql("CREATE TABLE grants (id int PRIMARY KEY)", "INSERT INTO grants SELECT generate_series(1, 50)")
    node = site.proxy(server)
    client, rival, delete = node.wire(), server.wire(synchronous_commit="off"), "DELETE FROM grants WHERE id = $1"
    for key in range(2, 20):
        client.execute(delete, key)
    if not any("t" in row or "true" in row or "yes" in row for row in node.console("SHOW SHAPES")):
        raise RuntimeError(f"the statement does not merge: {node.console('SHOW SHAPES')}")

    writer = int(server.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"))
    os.kill(writer, signal.SIGSTOP)  # so that the crash always comes before it writes

    def barriers():
        return [line for line in node.get("/metrics")[1].splitlines() if line.startswith("pgcarpool_barriers_total")]

    for key in range(20, 40):  # a backend's first transactions are followed by a barrier, since they are not checked
        before = barriers()
        rival.must(f"BEGIN; DELETE FROM grants WHERE id = {key}")
        if CONTROL:
            rival.must("COMMIT")
        client.send(Parse(delete), Bind(key), Execute(), SYNC)
        if not CONTROL:
            if not until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'transactionid' AND application_name <> 'pgcarpool flush'")):
                raise RuntimeError("the DELETE does not wait on a backend of its own")
            rival.must("COMMIT")
        if (reply := client.read()).gist != ([], ["DELETE 0"], [], "I"):
            raise RuntimeError(f"the DELETE got {reply}")
        if barriers() == before:
            break
    os.kill(writer, signal.SIGKILL)
    server.stop("immediate")
    server.start()
    expect(not server.sql(f"SELECT FROM grants WHERE id = {key}"), "the client was told that there is no such row, and after the crash there is")


main(case)
