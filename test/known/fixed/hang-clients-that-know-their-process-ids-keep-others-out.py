"""Clients that have asked for their process IDs leave backends for others' transactions, and hold no pause up. Their IDs hit nobody else.

Those past the cap on pins get 53300, and go on without an ID.
Control: they do not ask.
"""

from rig import CONTROL, Query, expect, main

STATEMENTS, PINS = 18, 14  # of 24 backends


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 24, "--backend-wait", "3s")
    askers, others = [node.wire() for _ in range(30)], [node.wire() for _ in range(STATEMENTS)]
    for asker in askers:
        asker.send(Query("SELECT 0" if CONTROL else "SELECT pg_backend_pid()"))
    replies = [asker.read() for asker in askers]
    pids = {reply.rows[0][0] for reply in replies if reply.ok}
    expect(pids and all(reply.ok or reply.code == "53300" for reply in replies), f"the askers got {replies}")
    expect(CONTROL or len(pids) == PINS == sum(reply.ok for reply in replies), f"the IDs are {pids}")
    for other in others[: STATEMENTS - PINS * (not CONTROL)]:
        reply = other.query("BEGIN; SELECT pid FROM pg_stat_activity WHERE pid = pg_backend_pid()")
        expect(reply.ok, f"a transaction got {reply}")
        expect(reply.rows[0][0] not in pids, "an ID names another client's work")
    for other in others:
        other.must("COMMIT")
    node.console("PAUSE")
    node.console("RESUME")
    expect(all(asker.query("SELECT 2").ok for asker in askers), "a client has ended")


main(case)
