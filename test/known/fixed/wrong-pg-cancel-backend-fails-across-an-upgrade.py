"""After an UPGRADE, pg_cancel_backend of a client of the same node fails with 0A000, and the statement runs on.

A library that times a query out does so from a second connection, with the process ID of the first. If that is made
after an upgrade, and the first before, the node says that the ID "is not that of a client of this pgcarpool node". With
`node-id` set it is worse: for as long as an older process lives, every such call fails, even between two new clients,
since "another node may have the same node-id". pg_terminate_backend is the same.

Who meets it: plain use. A pool keeps the older process alive for hours.
Control: no UPGRADE.
"""

from rig import CONTROL, Query, expect, main, until


def cancel(server, victim, caller):
    """Returns what went wrong, or None."""
    victim.send(Query("SELECT pg_sleep(60)"))
    running = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    if not until(lambda: server.sql(running)):
        raise RuntimeError("the statement did not start")
    reply = caller.query(f"SELECT pg_cancel_backend({int.from_bytes(victim.key[:4], 'big')})")
    if not reply.ok:
        victim.cancel()
    if victim.read().code != "57014":
        raise RuntimeError("the statement was not cancelled")
    return None if reply.ok else reply.errors[0]["M"]


def case(site):
    server, failures = site.postgres(), []
    for flags in [], ["--node-id", 7]:
        node = site.proxy(server, *flags)
        connected = node.wire()
        if not CONTROL:
            node.console("UPGRADE")
        failures.append(cancel(server, node.wire() if flags else connected, node.wire()))
    expect(not any(failures), f"a new client cancels an old one: {failures[0]}; with node-id, a new one: {failures[1]}")


main(case)
