"""A reporting role has `ALTER ROLE .. SET enable_nestloop = off`, a common piece of tuning, on a server with JIT, which is Debian's default.
Each backend that the node opens for the role, and each check of a login, burns about a second of the server's CPU in compiling the node's own query.

Control: the role has `enable_hashagg = off`, which the node's query does not need.
Found by a model testing clients and connectors.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Refused, Skip, expect, main

CLIENTS = 12
COMPILED = "SELECT coalesce(sum(calls), 0), coalesce(sum(total_exec_time), 0)::int FROM pg_stat_statements WHERE jit_optimization_count > 0"


def burst(endpoint):
    def one(_):
        try:
            client = endpoint.wire(user="reports", timeout=120)
            client.must("BEGIN; TABLE t; SELECT pg_sleep(0.2); COMMIT")
            client.close()
        except Refused as refusal:
            return refusal.args[0].code

    began = time.monotonic()
    with ThreadPoolExecutor(CLIENTS) as pool:
        errors = [code for code in pool.map(one, range(CLIENTS)) if code]
    return time.monotonic() - began, errors


def case(site):
    server = site.postgres(fsync="off", shared_preload_libraries="pg_stat_statements")
    if site.version >= 18 or server.value("SELECT pg_jit_available()") != "t":
        raise Skip("it needs a server with JIT, before 18")
    server.sql(
        "CREATE EXTENSION pg_stat_statements; CREATE TABLE t (v int); CREATE ROLE reports LOGIN; GRANT SELECT ON t TO reports",
        f"ALTER ROLE reports SET {'enable_hashagg' if CONTROL else 'enable_nestloop'} = off",
    )
    direct, errors = burst(server)
    assert not errors and server.value(COMPILED) == "0"
    proxied, errors = burst(site.proxy(server))
    compiled, spent = server.sql(COMPILED)[0]
    times = f"direct {direct:.1f} s, through the proxy {proxied:.1f} s, with errors {errors}"
    expect(not errors and compiled == "0", f"{times}; the server has compiled {compiled} of the node's own queries, in {spent} ms")
    return times


main(case)
