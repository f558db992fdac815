"""A GIN index's pending list is seldom or never cleaned while rows are merged. It grows far past its limit, every search of the index scans all of it,
and one server process does nothing but begin the clean-up again and have it cancelled. Directly the list stays near its limit.

The insert that finds the list over gin_pending_list_limit cleans it up. If that takes over 0.8 s, the flush's statement_timeout cancels it
before any page has left the list, and the next flush begins again. A row that is replayed has no timeout, but it only tries the clean-up's
lock, which some flush nearly always has. With the default limit of 4 MB and work_mem = 64MB, 3,500 rows a second took the list from
its limit of 512 pages to 20,000 in 40 s. The case uses a larger limit, so that a small index in memory is slow enough at a low rate.

Control: the same load on the same node, with the table in no-merge. The script also runs it directly.
Found by a model testing at the limits.
"""

import itertools
import random
import threading
import time

from rig import CONTROL, expect, main

CLIENTS, RATE, WORDS, LIMIT_MB, SECONDS = 50, 1500, 40, 16, 42


def case(site):
    server = site.postgres(shared_buffers="512MB", work_mem="64MB", gin_pending_list_limit=f"{LIMIT_MB}MB", max_wal_size="2GB")
    server.sql("CREATE EXTENSION pageinspect")
    for name in ("direct", "proxied"):
        server.sql(
            f"CREATE TABLE {name} (id bigserial PRIMARY KEY, words tsvector) WITH (autovacuum_enabled = false)",
            f"CREATE INDEX {name}_words ON {name} USING gin (words)",
        )
    node = site.proxy(server, *(["--no-merge", "proxied"] if CONTROL else []))
    ends, errors = time.monotonic() + SECONDS, []

    def write(client, table):
        while (began := time.monotonic()) < ends:
            words = " ".join(f"w{random.getrandbits(25)}" for _ in range(WORDS))
            if not (reply := client.execute(f"INSERT INTO {table} (words) VALUES ($1)", words, timeout=60)).ok:
                errors.append(reply.code)
            time.sleep(max(0, CLIENTS / RATE * random.uniform(0.5, 1.5) - (time.monotonic() - began)))

    for endpoint, table in ((server, "direct"), (node, "proxied")):
        for _ in range(CLIENTS):
            threading.Thread(target=write, args=(endpoint.wire(), table), daemon=True).start()
    watcher, sizes = server.wire(), {"direct": [], "proxied": []}
    while time.monotonic() < ends:
        time.sleep(0.5)
        for name, seen in sizes.items():
            seen.append(int(watcher.must(f"SELECT n_pending_pages / 128 FROM gin_metapage_info(get_raw_page('{name}_words', 0))")[0][0]))
    cleaned = {name: sum(later < earlier for earlier, later in itertools.pairwise(seen)) for name, seen in sizes.items()}
    timeouts = server.log().count("canceling statement due to statement timeout")
    told = (
        f"with a limit of {LIMIT_MB} MB, the list reached {max(sizes['proxied'])} MB through the node and shrank {cleaned['proxied']} times; "
        f"directly {max(sizes['direct'])} MB and {cleaned['direct']} times; {timeouts} statements timed out; errors {errors[:3]}"
    )
    expect(not errors and (timeouts < 10 or max(sizes["proxied"]) < 1.5 * max(sizes["direct"])), told)
    return told


main(case)
