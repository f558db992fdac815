"""One role's clients wait for a locked table, and fill the budget. Only then another role connects, and waits too. A third role must get to read a free table.

Control: all connect beforehand.
Found by a model testing the pool.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE locked (v int); CREATE TABLE free (v int); GRANT SELECT ON locked, free TO PUBLIC", *(f"CREATE ROLE r{n} LOGIN" for n in range(3)))
    node = site.proxy(server, "--max-backends", 24, "--backend-wait", "10s")
    early = {role: node.wire(user=role) for role in ("r1", "r2") if CONTROL}
    holder = server.wire()
    holder.must("BEGIN; LOCK locked")

    def block(role, clients, least):
        for client in clients:
            client.send(Query("TABLE locked"))
        assert until(lambda: len(server.sql(f"SELECT FROM pg_stat_activity WHERE usename = '{role}' AND wait_event_type = 'Lock'")) >= least, 60)
        return clients

    blocked = block("r0", [node.wire(user="r0") for _ in range(20)], 18 - len(early))
    blocked += block("r1", [early.get("r1") or node.wire(user="r1")], 1)
    reply = (early.get("r2") or node.wire(user="r2")).query("TABLE free")
    expect(reply.ok, f"beside {len(blocked)} blocked clients, the read of the free table got {reply}")


main(case)
