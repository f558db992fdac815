"""A key is UNIQUE NULLS NOT DISTINCT, and an upsert stamps its row with now() in milliseconds. Two clients write the row whose tenant is
NULL in one batch, and get the same time. The one whose write was overwritten then passes its optimistic lock, and replaces a confirmed
write that it never saw. For any other value of the key the node gives each of the two a commit. Directly two share a time only if they
begin in one millisecond, and these are sent 5 ms apart.

Who meets it: plain use of such a key, as for a setting that is global unless it names a tenant. Default settings. The pause only makes sure
that the two share a batch.
Control: the tenant is 0.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until

UPSERT = """INSERT INTO setting VALUES ($1, $2, $3, now())
  ON CONFLICT (tenant, name) DO UPDATE SET value = EXCLUDED.value, updated_at = now() RETURNING updated_at"""
TENANT = 0 if CONTROL else None


def case(site):
    server = site.postgres(commit_delay=3000, commit_siblings=0)  # so that a commit takes over a millisecond
    server.sql("CREATE TABLE setting (tenant int, name text, value text, updated_at timestamptz(3), UNIQUE NULLS NOT DISTINCT (tenant, name))")
    node = site.proxy(server)
    clients = {value: node.wire() for value in ("first", "second")}
    for name in ("theme", "locale", "currency"):  # the two may happen to straddle a millisecond
        assert clients["first"].execute(UPSERT, TENANT, name, "old").ok
        node.console("PAUSE")
        for value, client in clients.items():
            client.send(Parse(UPSERT), Bind(TENANT, name, value), Execute(), SYNC)
            time.sleep(0.005)  # the clients' own pace
        until(lambda: "pgcarpool_parked_rows 2\n" in node.get("/metrics")[1], 3)
        node.console("RESUME")
        versions = {value: client.read().rows[0][0] for value, client in clients.items()}
        (overwritten,) = set(clients) - {server.value(f"SELECT value FROM setting WHERE name = '{name}'")}
        tags = clients[overwritten].execute("UPDATE setting SET value = 'stale' WHERE name = $1 AND updated_at = $2", name, versions[overwritten]).tags
        expect(tags == ["UPDATE 0"], f"the versions are {versions}, and the stale client's guarded update got {tags}")


main(case)
