"""A function with a BEGIN ATOMIC body inserts with DO NOTHING, and is named in share-transaction. A merged call skips its row, since another
session has just committed that key without waiting for the disk. The call succeeds, and after a crash there is no such row.
With the same body in quotes, or if the call passes through, the row survives.

Who meets it: an ordinary fault (a crash or failover), with that setting, such a body, and a writer that commits asynchronously.
Control: the body is in quotes.
"""

import os
import signal

from rig import CONTROL, expect, main

INSERT = "INSERT INTO seen VALUES (key) ON CONFLICT DO NOTHING"
BODY = f"AS $${INSERT}$$" if CONTROL else f"BEGIN ATOMIC {INSERT}; END"


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off", bgwriter_lru_maxpages=0)
    server.sql("CREATE TABLE seen (id int PRIMARY KEY)", f"CREATE FUNCTION remember(key int) RETURNS void LANGUAGE sql {BODY}")
    client = site.proxy(server, "--share-transaction", "remember").wire()
    for key in range(30):
        assert client.execute("SELECT remember($1)", key).ok

    writer = int(server.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"))
    os.kill(writer, signal.SIGSTOP)  # so that the crash always comes before it writes
    server.sql("INSERT INTO seen VALUES (99)", synchronous_commit="off")
    assert client.execute("SELECT remember($1)", 99).ok
    os.kill(writer, signal.SIGKILL)
    server.stop("immediate")
    server.start()
    expect(server.sql("SELECT FROM seen WHERE id = 99"), "the call succeeded, and after the crash its key is not in the table")


main(case)
