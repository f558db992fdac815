"""Under synchronous_commit = off, what a domain's check writes during a Parse or Bind is committed at the Sync and answered with no barrier. A crash loses it.

The same holds for a PREPARE whose literal holds values of such a domain.

Who meets it: contrived. It takes a check that writes, and a request that parses or binds and executes nothing. No tag confirms the write.
Control: the portal is executed too.
"""

import os
import signal

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off", bgwriter_lru_maxpages=0)
    server.sql(
        "CREATE TABLE seen (n int)",
        "CREATE FUNCTION note(n int) RETURNS bool LANGUAGE sql AS 'INSERT INTO seen VALUES (n) RETURNING true'",
        "CREATE DOMAIN noted AS int CHECK (note(VALUE))",
    )
    client = site.proxy(server).wire(synchronous_commit="off")
    writer = int(server.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"))
    os.kill(writer, signal.SIGSTOP)  # so that the crash always comes before it writes
    client.must("SELECT 1::noted")
    run = [Execute()] if CONTROL else []
    for request in ([Parse("SELECT '{2}'::noted[]"), *([Bind()] if CONTROL else [])], [Parse("SELECT $1::noted"), Bind(3)]):
        if not (reply := client.send(*request, *run, SYNC).read()).ok:
            raise RuntimeError(f"the request got {reply}")
    stored = server.sql("SELECT n FROM seen ORDER BY n")
    os.kill(writer, signal.SIGKILL)
    server.stop("immediate")
    server.start()
    left = server.sql("SELECT n FROM seen ORDER BY n")
    expect(left == stored, f"the answered requests had committed {stored}, and a crash has left {left}")


main(case)
