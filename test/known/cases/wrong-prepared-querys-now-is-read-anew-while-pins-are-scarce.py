"""While pins are scarce, a prepared query with an untyped 'now' gets a later time at each use. Directly it keeps that of its Parse.

Control: pins are plenty.
"""

from rig import CONTROL, main, same


def keeps_its_time(client):
    client.must("PREPARE p AS SELECT coalesce(NULL::timestamptz, 'now')")
    return client.must("EXECUTE p") == client.must("EXECUTE p")


def case(site):
    server = site.postgres(autovacuum="off")
    node = site.proxy(server, "--max-backends", 24)
    holders = [node.wire() for _ in range(0 if CONTROL else 4)]
    for key, holder in enumerate(holders):
        holder.must(f"SELECT pg_advisory_lock({key})")
    same(keeps_its_time(server.wire()), keeps_its_time(node.wire()), "both uses have one time")


main(case)
