"""A worker ends each short transaction with `COMMIT AND CHAIN`; PAUSE never returns, and a drain runs into its timeout and exits with 1.

Control: the worker sends `COMMIT` and then `BEGIN`. One query of `COMMIT; BEGIN` shows the bug too.
"""

import signal
import threading
import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (a int)")
    node = site.proxy(server, "--drain-timeout", "5s")
    client, last = node.wire(), []

    def work():
        client.must("BEGIN")
        while True:
            for sql in ("INSERT INTO t VALUES (1)", *(("COMMIT", "BEGIN") if CONTROL else ("COMMIT AND CHAIN",))):
                if not (reply := client.query(sql)).ok:
                    return last.append(reply)

    worker = threading.Thread(target=work)
    worker.start()
    time.sleep(0.3)
    before = int(server.value("SELECT count(*) FROM t"))
    pause = node.wire(database="pgcarpool").query("PAUSE", timeout=5)
    during = int(server.value("SELECT count(*) FROM t")) - before
    node.console("RESUME")
    node.signal(signal.SIGTERM)
    status = node.process.wait()
    worker.join()
    expect(
        pause.ok and status == 0,
        f"PAUSE is {pause.end} after 5 s, in which {during} new transactions committed; the drain exits with {status}, and the worker gets {last[0]}",
    )


main(case)
