"""A trigger counts replies in their posts. A batch job has updated many posts and not yet committed, and 400 clients reply to one of those each.
A reply to a post that nobody has locked then waits for 5 to 7 s. Directly it takes milliseconds.
With CROWD=4000 it waits for 30 s on an idle server, and hundreds of the crowd, who would only have waited for the job, are refused with 53000.
Plain updates and upserts by key do the same once their table has one busy key.

Control: the crowd's posts are not locked.
Found by a model testing hot and blocked rows.
"""

import os
import resource
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

CROWD, INSERT = int(os.environ.get("CROWD", "400")), "INSERT INTO replies (post) VALUES ($1)"


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres(commit_delay=5000, commit_siblings=0)  # as with a network disk or a standby
    server.sql(
        "CREATE TABLE posts (id int PRIMARY KEY, replies int DEFAULT 0); INSERT INTO posts SELECT generate_series(0, 9999)",
        "CREATE TABLE replies (id bigserial PRIMARY KEY, post int)",
        "CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE posts SET replies = replies + 1 WHERE id = NEW.post; RETURN NEW; END$$",
        "CREATE TRIGGER tally AFTER INSERT ON replies FOR EACH ROW EXECUTE FUNCTION tally()",
    )
    node, job = site.proxy(server), server.wire()
    crowd, free = [node.wire(timeout=60) for _ in range(CROWD)], node.wire(timeout=60)

    def send():
        for post, client in enumerate(crowd):
            client.send(Parse(INSERT), Bind(post), Execute(), SYNC)

    node.await_merge(lambda: free.execute(INSERT, 9999))
    for _ in range(5):
        send()
        assert all(client.read().ok for client in crowd)
    for _ in range(20):
        free.execute(INSERT, 9999)
    job.must(f"BEGIN; UPDATE posts SET replies = 0 WHERE id {'BETWEEN 5000 AND 9000' if CONTROL else '< 5000'}")
    send()
    time.sleep(0.2)
    waits = []
    for post in range(9990, 9995):
        began = time.monotonic()
        code = free.execute(INSERT, post).code
        waits.append((round(time.monotonic() - began, 2), code))
        if waits[-1][0] > 3:
            break
    assert server.wire().query("INSERT INTO replies (post) VALUES (9999)", timeout=3).ok
    job.must("COMMIT")
    failed = [reply.code for client in crowd if not (reply := client.read()).ok]
    expect(waits[-1][0] <= 3 and not failed, f"free rows' seconds and errors: {waits}. Of the crowd {len(failed)} failed: {set(failed) or ''}")
    return str(waits)


main(case)
