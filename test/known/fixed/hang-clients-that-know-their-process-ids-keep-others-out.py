"""Clients that have asked for their process IDs give their backends up for others' transactions, and in a pause. Their IDs then hit nobody.

Control: they do not ask.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 24)
    askers, others = [node.wire() for _ in range(30)], [node.wire(timeout=60) for _ in range(18)]
    ask = lambda: [asker.must("SELECT 0" if CONTROL else "SELECT pg_backend_pid()")[0][0] for asker in askers]
    pids = ask()
    expect(CONTROL or node.console("SHOW PINS"), "nobody has kept a backend")
    for other in others:
        reply = other.query("BEGIN; SELECT 2")
        expect(reply.ok, f"a transaction got {reply}")
    expect(until(lambda: len(node.console("SHOW PINS")) <= 1, 60), "they keep their backends in a full pool")
    busy = server.sql("SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction'")
    expect(not {pid for (pid,) in busy} & set(pids), "an ID names another client's work")
    for other in others:
        other.must("COMMIT")
    ask()
    node.console("PAUSE")
    expect(until(lambda: not node.console("SHOW PINS"), 60), "they keep their backends in a pause")
    server.stop()
    server.start()
    node.console("RESUME")
    expect(all(asker.query("SELECT 2", timeout=60).ok for asker in askers), "a restart in a pause ended a client")


main(case)
