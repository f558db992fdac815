"""One client inserts 1,000 rows in autocommit into a table whose smallint ID has CACHE 50. ANOTHER client runs transactions
on another table with a plain serial, whose sequence's OID happens to be equal modulo 1021. Each merged row loses a whole cache, until inserts fail with 2200H.
Control: the two OIDs differ by 1020.
"""

import collections

from rig import CONTROL, main, same


def outcome(server, endpoint, table):
    server.sql(f"CREATE TABLE {table} (id smallint GENERATED ALWAYS AS IDENTITY (CACHE 50) PRIMARY KEY)")
    twin = int(server.value(f"SELECT '{table}_id_seq'::regclass::oid")) + (1020 if CONTROL else 1021)
    server.sql(f"DO 'BEGIN WHILE lo_create(0) < {twin - 1} LOOP END LOOP; END'", f"CREATE TABLE {table}_other (id serial)")
    client, other, codes = endpoint.wire(), endpoint.wire(), collections.Counter()
    for _ in range(1000):
        other.must(f"BEGIN; INSERT INTO {table}_other DEFAULT VALUES; COMMIT")
        codes[client.query(f"INSERT INTO {table} DEFAULT VALUES").code or "stored"] += 1
    return dict(codes)


def case(site):
    server = site.postgres(fsync="off")
    same(outcome(server, server, "direct"), outcome(server, site.proxy(server), "proxied"), "1,000 inserts")


main(case)
