"""One client inserts 1,000 rows in autocommit into a table whose smallint ID has CACHE 50. Between them it runs a transaction that inserts
into ANOTHER table, with a plain serial. Nobody else draws from the first sequence. Directly its IDs are 1 to 1,000. Through a node they are
1, 51, 101 and so on, until every insert fails with 2200H.
Each merged row also still loses a whole cache if the role has no grant on an integer identity's sequence, which is usual; if the sequence
has CYCLE; or if short-lived clients write another table with a CACHE. Beside 20 busy clients of another table, every second row did.

Who meets it: plain use. It shows on 30c8bcd7 and f9b920d too.
Control: the other table has no sequence.
"""

import collections

from rig import CONTROL, main, same


def outcome(server, endpoint, table):
    server.sql(f"CREATE TABLE {table} (id smallint GENERATED ALWAYS AS IDENTITY (CACHE 50) PRIMARY KEY)")
    client, codes = endpoint.wire(), collections.Counter()
    for _ in range(1000):
        client.must("BEGIN; INSERT INTO other DEFAULT VALUES; COMMIT")
        codes[client.query(f"INSERT INTO {table} DEFAULT VALUES").code or "stored"] += 1
    return dict(codes)


def case(site):
    server = site.postgres(fsync="off")
    server.sql(f"CREATE TABLE other (id {'int' if CONTROL else 'serial'})")
    same(outcome(server, server, "direct"), outcome(server, site.proxy(server), "proxied"), "1,000 inserts")


main(case)
