"""A client reads a large result inside a transaction, steadily but slowly, under an idle_in_transaction_session_timeout.
Others meanwhile queue for backends. It must get to commit.

Control: nobody queues for a backend.
Found by a model testing new fixes of the pool.
"""

import time

from rig import CONTROL, Query, main, same

ROWS, WIDTH, RATE = 10_000, 10_000, 12_000_000  # 100 MB, read at so many bytes a second


def play(server, endpoint):
    export, crowd = endpoint.wire(user="app"), [endpoint.wire(user="app") for _ in range(0 if CONTROL else 90 if endpoint is not server else 5)]
    export.must("BEGIN")
    export.must("INSERT INTO exports VALUES (1)")
    export.send(Query(f"SELECT repeat('x', {WIDTH}) FROM generate_series(1, {ROWS})"))
    export.read("D")
    for client in crowd:  # a burst of half a second
        client.send(Query("BEGIN; SELECT pg_sleep(0.5); COMMIT"))
    for n in range(1, ROWS):
        if export.read("D").end != "D":
            break
        if n % 100 == 0:
            time.sleep(100 * WIDTH / RATE)
    export.read()
    reply = export.query("COMMIT")
    for client in (*crowd, export):
        client.close()
    return reply.gist, len(server.sql("DELETE FROM exports RETURNING 1"))


def case(site):
    server = site.postgres(max_connections=100)
    server.sql(
        "CREATE ROLE app LOGIN", "ALTER ROLE app SET idle_in_transaction_session_timeout = '4s'", "CREATE TABLE exports (n int)", "GRANT ALL ON exports TO app"
    )
    same(play(server, server), play(server, site.proxy(server)), "COMMIT, and rows stored")


main(case)
