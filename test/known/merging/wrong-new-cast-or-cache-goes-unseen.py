"""After CREATE CAST, inserts store what the old conversion gives; after ALTER SEQUENCE .. CACHE, a client's IDs go backwards.

Control: the cast and the CACHE are there before the first insert.
"""

import concurrent.futures
import itertools

from rig import CONTROL, expect, main

PRICE = "INSERT INTO price (amount) VALUES ($1::text::numeric) RETURNING amount"
EVENT = "INSERT INTO event_{} (id) VALUES (nextval('event_id')) RETURNING id"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE price (amount numeric)",
        "CREATE FUNCTION german(text) RETURNS numeric LANGUAGE sql AS $$SELECT translate($1, ',.', '.')::varchar::numeric$$",
        "CREATE SEQUENCE event_id",
        *(f"CREATE TABLE event_{n} (id bigint)" for n in range(4)),
    )
    node = site.proxy(server)

    def price(endpoint):
        return endpoint.wire().execute(PRICE, "1.000").gist

    def steps_back(endpoint):
        def work(n):
            client = endpoint.wire()
            ids = [int(client.must(EVENT.format(n % 4))[0][0]) for _ in range(200)]
            return sum(later <= earlier for earlier, later in itertools.pairwise(ids))

        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            return sum(pool.map(work, range(16)))

    changes = [
        ("the stored price after CREATE CAST", price, "CREATE CAST (text AS numeric) WITH FUNCTION german"),
        ("times that a connection's ID fell after ALTER SEQUENCE", steps_back, "ALTER SEQUENCE event_id CACHE 20"),
    ]
    wrong = []
    for what, play, change in changes:
        if not CONTROL:
            play(node)
        node.sql(change)
        if (direct := play(server)) != (proxied := play(node)):
            wrong.append(f"{what}: direct {direct}, through the proxy {proxied}")
    if price(server)[0] != [("1000",)]:
        raise RuntimeError(f"the cast is not used: {price(server)}")
    expect(not wrong, "; ".join(wrong))


main(case)
