"""A client makes a setting while no pin is free, and its right to that is revoked. Once it needs another backend, its session ends. Directly it goes on.

Control: the right stays.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "GRANT SET ON PARAMETER log_statement TO app")
    node = site.proxy(server, "--max-backends", "10", "--backend-wait", "3s")  # which allows four pins
    client, *holders = (node.wire(user="app") for _ in range(5))
    for holder in holders:
        holder.must("SELECT pg_advisory_lock_shared(1)")
    client.must("SET log_statement = ddl")
    client.must("BEGIN; SET work_mem = '5MB'")
    if not CONTROL:
        server.sql("REVOKE SET ON PARAMETER log_statement FROM app")
    client.must("COMMIT")
    reply = client.query("SELECT 2", timeout=90)
    expect(reply.ok, f"its next statement got {reply}")


main(case)
