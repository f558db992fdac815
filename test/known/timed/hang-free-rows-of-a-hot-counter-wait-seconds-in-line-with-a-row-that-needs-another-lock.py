"""Forty clients like one post: an insert with a foreign key to its user, and a trigger that counts on the post. A transaction has locked eight of those users,
as a DELETE would. Directly their likes wait at the foreign key, ahead of the trigger, and hold up nobody. Through a node the other users' likes,
which need no lock that anybody holds, stand still for seconds at a time.

Control: the transaction locks users who like nothing.
Found by a model testing hot and blocked rows.
"""

import concurrent.futures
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
LOCKED = 8


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*SETUP)
    node = site.proxy(server)

    def play(endpoint, rounds):
        over, waits, holder = threading.Event(), [], server.wire()

        def like(client, who):
            while not over.is_set():
                began = time.monotonic()
                client.execute("INSERT INTO likes (post, who) VALUES ($1, $2)", 1, who)
                if who >= LOCKED:
                    waits.append(time.monotonic() - began)
                time.sleep(0.005)

        with concurrent.futures.ThreadPoolExecutor(40) as pool:
            for who in range(40):
                pool.submit(like, endpoint.wire(), who)
            until(lambda: len(waits) > 1000)
            for _ in range(rounds):
                holder.must(f"BEGIN; SELECT FROM users WHERE {'id > 100' if CONTROL else f'id < {LOCKED}'} FOR UPDATE")
                time.sleep(5)
                holder.must("COMMIT")
                time.sleep(0.2)
                if max(waits) > 3.5:
                    break
            over.set()
        return round(max(waits), 2), sum(wait > 1 for wait in waits), len(waits)

    direct, proxied = play(server, 1), play(node, 3)
    note = f"free rows' longest wait, those over 1 s, and all: direct {direct}, through the proxy {proxied}"
    expect(proxied[0] < 3.5, note)
    return note


main(case)
