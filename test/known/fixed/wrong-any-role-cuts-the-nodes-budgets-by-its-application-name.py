"""A role with no rights cuts every node's budget from 42 backends to 3, or stops cancel requests between nodes, by its application_name alone.

Nodes show their figures in the names of their own connections, which every role may read. The role gives a connection of its own a copy of such a name,
with a high claim. If the server lists that connection first, the other nodes add the claim to the real node's. If it lists it last, they take the real node for a stranger.

Who meets it: contrived; it must be done on purpose, by any role that may log in.
Control: the role makes a name up, and copies none.
"""

import re

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(max_connections=100, log_statement="all")
    server.sql("CREATE ROLE guest LOGIN")
    guests = [server.wire("guest") for _ in range(2)]
    nodes = [site.proxy(server) for _ in range(2)]

    def budgets():
        return [int(re.search(r"pgcarpool_backend_budget (\d+)", node.get("/metrics")[1])[1]) for node in nodes]

    def await_censuses():
        before = server.log().count("'Standbys'")
        until(lambda: server.log().count("'Standbys'") >= before + 10, 20, 0.1)

    def state():
        roomy = [budget > 30 for budget in budgets()]
        client = nodes[0].wire().send(Query("SELECT pg_sleep(4)"))
        until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        client.port = nodes[1].port
        client.cancel()
        return roomy, client.read().code

    until(lambda: min(budgets()) > 30)
    before = state()
    if before != ([True, True], "57014"):
        raise RuntimeError(f"the nodes do not work together to begin with: {before}")
    names = guests[0].must("SELECT DISTINCT application_name FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool node %'")
    for guest, (name,) in zip(guests, names):
        instance = "madeup" if CONTROL else name.split()[3]
        guest.must(f"SET application_name = 'pgcarpool node 0 {instance} holds 0 claims 999'")
    await_censuses()
    after = state()
    expect(after == before, f"the budgets are now {budgets()}, and a cancel through the other node gives {after[1]}")


main(case)
