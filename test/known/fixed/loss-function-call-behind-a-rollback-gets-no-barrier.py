"""Under synchronous_commit = off, a FunctionCall that writes is answered before its commit is durable, if an unsynced ROLLBACK is ahead of it. A crash loses the row.

Who meets it: contrived. It takes a client that sends the fast-path message behind an Execute of ROLLBACK, with no Sync between them.
Control: a Sync follows the ROLLBACK.
"""

import os
import signal
import struct

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, message


def case(site):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off", bgwriter_lru_maxpages=0)
    server.sql("CREATE TABLE event (n int)", "CREATE FUNCTION note(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO event VALUES (n) RETURNING n'")
    function = int(server.value("SELECT 'note'::regproc::oid"))
    client = site.proxy(server).wire(synchronous_commit="off")
    writer = int(server.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"))
    os.kill(writer, signal.SIGSTOP)  # so that the crash always comes before it writes

    def call(n):
        client.send(message("F", struct.pack("!IHHi", function, 0, 1, 1) + b"%d" % n + struct.pack("!H", 0)))
        if (reply := client.read()).errors or not reply.kinds.endswith("VZ") or reply.end != "I":
            raise RuntimeError(f"the call got {reply}")

    call(1)
    client.must("BEGIN; SELECT 1")
    client.send(Parse("ROLLBACK"), Bind(), Execute())
    if CONTROL:
        client.send(SYNC).read()
    call(2)
    if server.value("SELECT count(*) FROM event") != "2":
        raise RuntimeError("the calls have not committed")
    os.kill(writer, signal.SIGKILL)
    server.stop("immediate")
    server.start()
    rows = server.sql("SELECT n FROM event ORDER BY n")
    expect(rows == [("1",), ("2",)], f"both calls succeeded and committed, and after a crash the table has {rows}")


main(case)
