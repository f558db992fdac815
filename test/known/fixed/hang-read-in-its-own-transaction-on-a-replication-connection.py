""" "BEGIN; SELECT 1; COMMIT" as one query on a `replication=database` connection does not wait for a synchronous standby that is away.

Control: the three are separate queries.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(wal_level="logical", synchronous_standby_names="cdc")
    client, text = site.proxy(server).wire(replication="database"), "BEGIN; SELECT 1; COMMIT"
    for query in text.split(";") if CONTROL else [text]:
        expect(client.query(query, timeout=10).ok, f"no answer to {query}")


main(case)
