"""CREATE INDEX holds a table for 0.7 s, and inserts that need no other lock get 57014 after 1 s because other clients' rows wait for a parent row.

Control: the table is not locked.
"""

import collections
import time

from rig import CONTROL, Query, main, same

CLIENTS = 200


def case(site):
    server = site.postgres(max_connections=400, fsync="off")
    node = site.proxy(server)
    server.sql("CREATE TABLE parent (id int PRIMARY KEY)", "INSERT INTO parent VALUES (0), (1)")

    def outcomes(endpoint, table):
        server.sql(f"CREATE TABLE {table} (id bigserial, parent int REFERENCES parent)")
        clients = [(endpoint.wire(options="-c statement_timeout=1000"), int(n % 4 > 0)) for n in range(CLIENTS)]

        def wave():
            for client, parent in clients:
                client.send(Query(f"INSERT INTO {table} (parent) VALUES ({parent})"))
            replies = [(client.read(), parent) for client, parent in clients]
            return dict(collections.Counter(reply.code or "stored" for reply, parent in replies if parent == 0))

        wave()
        wave()
        holder, migration = server.wire(), server.wire()
        holder.must("BEGIN; SELECT FROM parent WHERE id = 1 FOR UPDATE")
        holder.send(Query("SELECT pg_sleep(3); COMMIT"))
        if not CONTROL:
            migration.must(f"BEGIN; CREATE INDEX ON {table} (id)")
            migration.send(Query("SELECT pg_sleep(0.7); COMMIT"))
        result = wave()
        holder.read()
        for client, _ in clients:
            client.close()
        time.sleep(0.2)
        return result

    direct = outcomes(server, "direct")
    for attempt in range(3):
        same(direct, outcomes(node, f"proxied{attempt}"), "inserts whose parent is free")


main(case)
