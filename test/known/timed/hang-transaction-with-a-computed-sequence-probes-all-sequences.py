"""A database has 30,000 sequences, as with a schema for each tenant. A transaction inserts a row whose number comes from a sequence with a computed name.
If it has lasted over a second, its COMMIT and the next statement now take the better part of a second, all of it processor time on the server. Directly it takes a millisecond.

Control: the transaction is brief.
Found by a model testing changes to the pool.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    for first in range(0, 30_000, 1000):
        server.sql(f"DO $$ BEGIN FOR i IN {first}..{first + 999} LOOP EXECUTE format('CREATE SEQUENCE s%s', i); END LOOP; END $$")
    server.sql(
        "CREATE TABLE invoices (number bigint)",
        "CREATE FUNCTION next_number(tenant int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s' || tenant); END $$",
    )
    client, took = site.proxy(server).wire(timeout=60), []
    for _ in range(5):
        client.must("BEGIN")
        client.must("INSERT INTO invoices VALUES (next_number(7))")
        time.sleep(0 if CONTROL else 1.2)
        sent = time.monotonic()
        client.must("COMMIT")
        client.must("SELECT count(*) FROM invoices")
        took.append(time.monotonic() - sent)
    told = f"the quickest of five commits, with the next read, took {min(took) * 1000:.0f} ms"
    expect(min(took) < 0.15, told)
    return told


main(case)
