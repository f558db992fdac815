"""While pins are scarce, a prepared query with an untyped 'now' got a later time at each use. Directly it keeps that of its Parse. It is now refused, until it is prepared again.

Control: pins are plenty.
"""

from rig import CONTROL, expect, main

PREPARE = "PREPARE p AS SELECT coalesce(NULL::timestamptz, 'now')"


def case(site):
    server = site.postgres(autovacuum="off")
    node = site.proxy(server, "--max-backends", 24)
    holders = [node.wire() for _ in range(0 if CONTROL else 4)]
    for key, holder in enumerate(holders):
        holder.must(f"SELECT pg_advisory_lock({key})")
    client = node.wire()
    for _ in range(2):
        client.must(PREPARE)
        first, second = client.must("EXECUTE p"), client.query("EXECUTE p")
        expect(second.rows == first or second.code == "0A000" and not CONTROL, f"the first use gave {first}, and the second {second}")
        client.must("DEALLOCATE p")


main(case)
