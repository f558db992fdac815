"""Thirty clients like one post, with a statement_timeout of 5 s: an insert with a foreign key to its user, and a trigger that counts on the post.
Six transactions each lock one user, and 0.1 s later update the post and hold that for 0.1 s. Directly no like waits for 2 s.
Through a node some wait for 10 s and more, get no timeout, and are stored long after it.

Control: one such transaction at a time.
Found by a model testing hot and blocked rows.
"""

import concurrent.futures
import random
import threading
import time

from rig import CONTROL, expect, main, until

SETUP = [
    "CREATE TABLE posts (id int PRIMARY KEY, likes bigint); INSERT INTO posts VALUES (1, 0)",
    "CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users SELECT generate_series(0, 200)",
    "CREATE TABLE likes (id bigserial PRIMARY KEY, post int REFERENCES posts, who int REFERENCES users)",
    "CREATE FUNCTION count_like() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE posts SET likes = likes + 1 WHERE id = NEW.post; RETURN NULL; END'",
    "CREATE TRIGGER count_like AFTER INSERT ON likes FOR EACH ROW EXECUTE FUNCTION count_like()",
]


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*SETUP)
    node = site.proxy(server)

    def play(endpoint, seconds):
        over, waits = threading.Event(), []

        def like(client, who):
            while not over.is_set():
                began = time.monotonic()
                code = client.execute("INSERT INTO likes (post, who) VALUES ($1, $2)", 1, who).code
                waits.append((round(time.monotonic() - began, 1), code or "stored"))
                time.sleep(0.005)

        def transact(client):
            while not over.is_set():
                client.query(f"BEGIN; SELECT FROM users WHERE id = {random.randrange(30)} FOR UPDATE")
                time.sleep(0.1)
                client.query("UPDATE posts SET likes = likes - 1 WHERE id = 1")
                time.sleep(0.1)
                client.query("COMMIT")
                time.sleep(0.02)

        with concurrent.futures.ThreadPoolExecutor(40) as pool:
            for who in range(30):
                pool.submit(like, endpoint.wire(statement_timeout="5s"), who)
            until(lambda: len(waits) > 1000)
            for _ in range(1 if CONTROL else 6):
                pool.submit(transact, server.wire())
            time.sleep(seconds)
            over.set()
        return max(waits), sum(wait >= 5 for wait, _ in waits)

    direct, proxied = play(server, 6), play(node, 15)
    note = f"the longest wait, and those of 5 s or more: direct {direct}, through the proxy {proxied}"
    expect(proxied[1] == 0, note)
    return note


main(case)
