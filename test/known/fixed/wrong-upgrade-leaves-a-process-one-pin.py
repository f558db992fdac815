"""After an UPGRADE of a busy node with max-backends, a connected client's lock, temporary table or LISTEN gets 53300: "limit 1".

Of 24 backends the node allows 14 pins, and holds one. The process with less load is cut down to its least share, which has
room for a single pin, and a client that waits for a second one does not make it grow. After `backend-wait` that client is
refused. The same load without the upgrade serves it at once. It is alike for new clients, if the busy ones are on the old process.

Who meets it: plain use, with max-backends set and more busy clients than backends, for as long as an older process lives.
Control: no UPGRADE.
"""

import threading

from rig import CONTROL, expect, main, until


def case(site):
    node = site.proxy(site.postgres(), "--max-backends", 24, "--backend-wait", "18s")
    scheduler, reporter, listener = node.wire(), node.wire(), node.wire()
    scheduler.must("SELECT pg_advisory_lock(1)")
    if not CONTROL:
        node.console("UPGRADE")

    def work(client):
        while client.query("SELECT pg_sleep(0.02)").end == "I":
            pass

    for _ in range(60):
        threading.Thread(target=work, args=(node.wire(),), daemon=True).start()

    def budgets():
        lines = node.get("/metrics")[1].splitlines()
        return [int(line.split()[-1]) for line in lines if line.startswith("pgcarpool_backend_budget")]

    until(lambda: max(budgets()) >= 19, 10)  # the load has drawn the backends to its process
    replies = [reporter.query("CREATE TEMP TABLE scratch (n int)"), listener.query("LISTEN jobs")]
    expect(all(reply.ok for reply in replies), f"with one pin on the whole node, and budgets of {budgets()}: {replies}")


main(case)
