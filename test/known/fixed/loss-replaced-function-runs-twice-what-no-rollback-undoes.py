"""A migration replaces a function that a crowd reads through, so that it also logs each access by dblink. The next convoy ran the new body on the old proof,
found the change, and had each read run again. So each was logged twice.

Control: the function has that body from the start.
Found by a model testing merged reads and shared plans.
"""

import time

from rig import CONTROL, HOST, SYNC, Bind, Execute, Parse, expect, main

HEAD = "CREATE OR REPLACE FUNCTION salary(who int) RETURNS int LANGUAGE plpgsql AS $$BEGIN "
TAIL = "RETURN (SELECT amount FROM salaries WHERE id = 1 + who % 10); END$$"


def wave(crowd, first):
    for n, client in enumerate(crowd):
        client.send(Parse("SELECT salary($1)"), Bind(first + n), Execute(), SYNC)
    return [client.read().code for client in crowd]


def case(site):
    server = site.postgres(autovacuum="off")
    logs = f"PERFORM dblink_exec('host={HOST} port={server.port} user=postgres', 'INSERT INTO accesses VALUES (' || who || ')'); "
    server.sql(
        "CREATE EXTENSION dblink; CREATE TABLE accesses (request int)",
        "CREATE TABLE salaries (id int PRIMARY KEY, amount int); INSERT INTO salaries SELECT g, 100 * g FROM generate_series(1, 10) g",
    )
    admin = server.wire()
    for calm in (0, 2):  # seconds without DDL, after which a convoy looks for it in another way
        admin.must("TRUNCATE accesses; " + HEAD + (logs if CONTROL else "") + TAIL)
        node = site.proxy(server, "--convoy-from", "0", "--max-backends", "16")
        crowd, began = [node.wire() for _ in range(6)], time.monotonic()
        while not CONTROL and (node.count('pgcarpool_reads_total{outcome="merged"') < 200 or time.monotonic() < began + calm):
            wave(crowd, 0)
        admin.must(HEAD + logs + TAIL)
        errors, counts = wave(crowd, 100), [int(row[0]) for row in admin.must("SELECT count(*) FROM accesses GROUP BY request")]
        expect(not any(errors) and counts == [1] * len(crowd), f"the reads got the errors {errors}, and were logged {counts} times")
    return f"guards stopped {server.log().count('ERROR:  invalid input syntax for type boolean')} convoys"


main(case)
