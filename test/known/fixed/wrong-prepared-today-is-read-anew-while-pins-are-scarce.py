"""While pins are scarce, a prepared 'today' gives the new day after midnight. Directly it keeps the day of its Parse.

The node must give the old day, or 0A000 once the day has changed. Control: pins are plenty.
"""

from rig import CONTROL, main, same, until

# A zone whose summer time is a day ahead, and begins in five seconds.
NEAR_MIDNIGHT = """SELECT format('X12Y-12,%s/%s,%s', day, to_char(at, 'HH24:MI:SS'), (day + 100) % 365)
FROM timezone('X12', now() + '5 s') at, LATERAL (SELECT extract(doy FROM at)::int - 1) d (day)"""


def case(site):
    server = site.postgres(autovacuum="off")
    node = site.proxy(server, "--max-backends", "16")
    holders = [node.wire() for _ in range(0 if CONTROL else 4)]
    for key, holder in enumerate(holders):
        holder.must(f"SELECT pg_advisory_lock({key})")
    clients, zone = (server.wire(), node.wire()), server.value(NEAR_MIDNIGHT)
    for client in clients:
        client.must(f"SET timezone = '{zone}'; PREPARE day AS SELECT 'today'::date")
    first = [client.query("EXECUTE day") for client in clients]
    if clients[0].must("SELECT current_date") == first[0].rows:  # it is not yet midnight
        same(*(reply.gist for reply in first), "answer on the same day")
    until(lambda: clients[0].must("EXECUTE day") != clients[0].must("SELECT current_date"))
    direct, proxied = (client.query("EXECUTE day") for client in clients)
    if CONTROL or proxied.code != "0A000":
        same(direct.gist, proxied.gist)
    for client in clients:
        client.must("DEALLOCATE day; PREPARE day AS SELECT 'today'::date")
    same(*(client.query("EXECUTE day").gist for client in clients), "once it is prepared again")


main(case)
