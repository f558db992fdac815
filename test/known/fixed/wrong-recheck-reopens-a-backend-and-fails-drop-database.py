"""The usual script to drop a database fails with 55006: REVOKE CONNECT FROM PUBLIC, terminate its backends, DROP DATABASE.
The owner's only client is idle and sends nothing, but the node answers the termination with a new login, and keeps that backend.

Who meets it: an ordinary operation, where the server trusts the node and the role has a password.
Control: no REVOKE.
"""

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN PASSWORD 'pw'", "CREATE DATABASE shop OWNER app")
    client = psycopg.connect(site.proxy(server).url("app", "shop", "pw"), autocommit=True)
    client.execute("SELECT current_user")
    operator = server.wire()
    until(lambda: operator.must("SELECT bool_and(state_change < now() - interval '1s') FROM pg_stat_activity WHERE datname = 'shop'") == [("t",)], 3)
    if not CONTROL:
        operator.must("REVOKE CONNECT ON DATABASE shop FROM PUBLIC")
    operator.must("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = 'shop'")
    until(lambda: operator.must("SELECT pid FROM pg_stat_activity WHERE datname = 'shop'"), 1)
    reply = operator.query("DROP DATABASE shop")
    expect(reply.ok, f"with one idle client, DROP DATABASE got {reply}")


main(case)
