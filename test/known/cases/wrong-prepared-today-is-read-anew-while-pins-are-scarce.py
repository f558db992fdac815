"""While pins are scarce, a prepared 'today' gives the new day after midnight. Directly it keeps the day of its Parse.

Control: pins are plenty.
"""

from rig import CONTROL, main, same, until

NEAR_MIDNIGHT = "SELECT to_char((now() AT TIME ZONE 'UTC') + '5 s', '\"X\"HH24:MI:SS')"


def case(site):
    server = site.postgres(autovacuum="off")
    node = site.proxy(server, "--max-backends", "16")
    holders = [node.wire() for _ in range(0 if CONTROL else 4)]
    for key, holder in enumerate(holders):
        holder.must(f"SELECT pg_advisory_lock({key})")
    clients, zone = (server.wire(), node.wire()), server.value(NEAR_MIDNIGHT)
    for client in clients:
        client.must(f"SET timezone = '{zone}'; PREPARE day AS SELECT 'today'::date")
    until(lambda: clients[0].must("EXECUTE day") != clients[0].must("SELECT current_date"))
    same(*(client.must("EXECUTE day") for client in clients))


main(case)
