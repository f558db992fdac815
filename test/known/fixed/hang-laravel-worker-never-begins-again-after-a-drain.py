"""A draining node answers a BEGIN with 57P01 and the status of a failed transaction. A Laravel worker then fails every later transaction, for good.

PDO takes any status but idle for an open transaction, and its beginTransaction() then throws "There is already an active transaction" without using
the socket. Laravel has counted no transaction, so it sends no ROLLBACK, and it reconnects only on a message that tells of a lost connection. So
a long-lived worker whose next work is DB::transaction(), as the database queue's is, never sees the close and never reaches the new node.
With Laravel 8.83 on PHP 8.2, all of 30 later transactions failed so, after SIGTERM and after FINISH UPGRADE. Directly, across a restart of
PostgreSQL, none of 31 failed. The client here sends PDO's messages and follows those rules.

Who meets it: an ordinary operation. Any rolling restart, for each worker whose next request within the drain's second is a BEGIN.
Control: the worker is idle during the drain, so it meets the close.
"""

import signal

from rig import CONTROL, expect, main, until


class Worker:
    """DB::transaction() of Laravel on PDO."""

    def __init__(self, node):
        self.node = node
        self.connect()

    def connect(self):
        self.client, self.status = self.node.wire(), "I"

    def run(self, sql):
        reply = self.client.query(sql)
        self.status = reply.end if reply.end in ("I", "T", "E") else "lost"
        return reply

    def transaction(self):
        if self.status in ("T", "E"):
            return "There is already an active transaction"
        begin = self.run("BEGIN")
        if self.status == "lost":
            if not until(self.node.ready, 1):
                return "no node"
            self.connect()
            begin = self.run("BEGIN")
        if not begin.ok:
            return begin.code
        if self.run("INSERT INTO job VALUES (1)").ok:
            return "ok" if self.run("COMMIT").ok else "the commit failed"
        self.run("ROLLBACK")
        return "rolled back"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE job (n int)")
    node = site.proxy(server)
    worker = Worker(node)
    if worker.transaction() != "ok":
        raise RuntimeError("the first transaction failed")
    node.signal(signal.SIGTERM)
    during = None if CONTROL else until(lambda: (outcome := worker.transaction()) != "ok" and outcome, step=0)
    node.process.wait(60)
    node.start()
    after = [worker.transaction() for _ in range(10)]
    expect(after[-1] == "ok", f"the worker got {during} in the drain; with the new node ready, its next ten transactions got {set(after)}")


main(case)
