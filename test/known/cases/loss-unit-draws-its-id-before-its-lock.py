"""Each writer sends one batch: it updates its stream's row, which locks that, and then appends an event. Directly a stream's IDs
therefore rise in the order of their commits, and a reader that resumes behind the last ID it has seen gets every event. Through a node
an event with a later version has an earlier ID, and the reader skips confirmed events for good.

Who meets it: plain use. Locking the parent row first is the usual way to make an outbox or event table safe to page by ID. It takes a
driver's batch in autocommit (pgx, JDBC, psycopg's pipeline) or two statements in one query, and some dozens of clients.
Control: wal_level = logical. The units still merge, but no row goes by COPY.
"""

import itertools
import random
import threading

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

CLIENTS, STREAMS, ROUNDS = 128, 20, 60
LOCK = "UPDATE stream SET version = version + 1 WHERE id = $1 RETURNING version"
APPEND = "INSERT INTO event (stream, body) VALUES ($1, $2) RETURNING id"
FOLLOW = "SELECT e.stream, e.id FROM unnest($1::bigint[]) WITH ORDINALITY AS c(last, stream) JOIN event e ON e.stream = c.stream AND e.id > c.last"


def case(site):
    server = site.postgres(max_connections=300, **({"wal_level": "logical"} if CONTROL else {}))
    server.sql(
        "CREATE TABLE stream (id int PRIMARY KEY, version int NOT NULL DEFAULT 0)",
        f"INSERT INTO stream SELECT generate_series(1, {STREAMS})",
        "CREATE TABLE event (id bigserial PRIMARY KEY, stream int NOT NULL, body text)",
        "CREATE INDEX ON event (stream, id)",
    )
    node = site.proxy(server)

    def run(endpoint):
        """Returns how many events are out of order, and how many the reader never got."""
        server.sql("TRUNCATE event")
        seen, done, last = set(), threading.Event(), [0] * STREAMS

        reader = server.wire()

        def follow():
            for final in iter(done.is_set, None):
                for stream, event in reader.execute(FOLLOW, "{" + ",".join(map(str, last)) + "}").rows:
                    seen.add(int(event))
                    last[int(stream) - 1] = max(last[int(stream) - 1], int(event))
                if final:
                    return

        follower = threading.Thread(target=follow)
        follower.start()
        clients, confirmed = [endpoint.wire() for _ in range(CLIENTS)], []
        for _ in range(ROUNDS):
            turns = [(client, random.randint(1, STREAMS)) for client in clients]
            for client, stream in turns:
                client.send(Parse(LOCK), Bind(stream), Execute(), Parse(APPEND), Bind(stream, "x"), Execute(), SYNC)
            for client, stream in turns:
                expect((reply := client.read()).ok, f"a valid batch got {reply}")
                confirmed.append((stream, int(reply.rows[0][0]), int(reply.rows[1][0])))
        done.set()
        follower.join()
        for client in clients:
            client.close()
        confirmed.sort()
        return sum(a[0] == b[0] and a[2] > b[2] for a, b in itertools.pairwise(confirmed)), sum(event not in seen for _, _, event in confirmed)

    assert (direct := run(server)) == (0, 0), f"directly: {direct}"
    disordered, missed = run(node)
    assert 'pgcarpool_inserts_total{outcome="merged"} 0\n' not in node.get("/metrics")[1], "nothing merged"
    expect(
        not disordered and not missed,
        f"of {CLIENTS * ROUNDS} confirmed events, {disordered} have a lower ID than their stream's previous version, "
        f"and the reader never got {missed}; directly none",
    )


main(case)
