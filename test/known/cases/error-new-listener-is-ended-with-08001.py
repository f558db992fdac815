"""A client's LISTEN succeeds, and its session is then ended with FATAL 08001, the code for "nothing has run, send it again".

The node answers LISTEN from the client's backend, and only then subscribes on the one that listeners share. If that link breaks, it ends the session
with the code of a refusal. The client reads that as the answer to its next request.

Who meets it: a client that begins to listen just as the primary fails. A driver that retries on 08001 does so on a dead connection.
Control: the link breaks a moment later. The session ends with 08006.
Cause: the error "cannot listen" in internal/session/notify/feed.go has 08001, and `loseState` in internal/session/save.go keeps that code when it makes it FATAL.
Fix to consider: give every ending for "the session's state could not be kept" 08006, unless the server has named a reason of its own.
Shows by chance.
Found by a model checking a record of clients under faults.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    link = site.relay(site.postgres())
    client, shared = site.proxy(link).wire(), []

    def inspect(direction, data):
        if b"pgcarpool listen" in data:
            shared.append(True)
        return CONTROL or not (shared and direction == "up" and b"news" in data)

    link.inspect = inspect
    first = client.query("SELECT 2; LISTEN news")
    if CONTROL:
        time.sleep(0.5)
        link.cut()
    time.sleep(0.5)
    second = client.query("SELECT 2")
    expect("08001" not in (first.code, second.code) or second.end == "I", f"LISTEN got {first}, and the next request {second}")
    return f"{first} {second}"


main(case)
