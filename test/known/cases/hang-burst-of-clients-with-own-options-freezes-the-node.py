"""10,000 clients that each gave their own value at login (options=-c app.user_id=N) send one SELECT each, and the whole node freezes.

A connected client of another role and database, a new login there, a merged insert and /readyz all wait for many seconds, while
the node uses one core and the server has time to spare. The manual says that such clients take turns and cost a login each, not that they stop others.
A thousand busy roles, with no options, do the same on a smaller scale.
Who meets it: plain use: a tenant's or user's ID in the connection's options, or a role for each user, and a burst.
Control: all clients give the same value.
"""

import concurrent.futures
import resource
import time

from rig import CONTROL, Query, expect, main

CLIENTS, LONGEST = 10_000, 3  # seconds


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = site.postgres()
    server.sql("CREATE TABLE account (id int)", "CREATE DATABASE other", "CREATE ROLE clerk LOGIN SUPERUSER")
    other = {"user": "clerk", "database": "other"}
    server.sql("CREATE TABLE event (n int)", **other)
    node = site.proxy(server)
    reader, writer = node.wire(timeout=40, **other), node.wire(timeout=40, **other)
    uses = {
        "a SELECT in another database": lambda: reader.query("SELECT 2").ok,
        "a merged insert there": lambda: writer.query("INSERT INTO event VALUES (1)").ok,
        "a login there": lambda: node.wire(timeout=40, **other).close() is None,
        "/readyz": node.ready,
    }
    for use in uses.values():
        use()
    crowd = [node.wire(options=f"-c app.user_id={0 if CONTROL else n}") for n in range(CLIENTS)]
    for client in crowd:
        client.send(Query("SELECT count(*) FROM account"))
    end = time.monotonic() + 10

    def longest_wait(use):
        longest = 0
        while (began := time.monotonic()) < end:
            try:
                served = use()
            except Exception:
                served = False
            longest = max(longest, time.monotonic() - began, 0 if served else LONGEST)
            time.sleep(0.05)
        return longest

    with concurrent.futures.ThreadPoolExecutor(len(uses)) as threads:
        waits = dict(zip(uses, threads.map(longest_wait, uses.values())))
    told = ", ".join(f"{name} {wait:.1f} s" for name, wait in waits.items())
    expect(max(waits.values()) < LONGEST, f"the longest waits were: {told}")
    return told


main(case)
