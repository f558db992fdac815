"""A merged read of age(xmin) could give zero or less for a row that it saw, since the server reckons that from one ID in each transaction.
Alone it is always one or more. Such a read must not merge.

Control: the same clients read the age as txid_snapshot_xmax(txid_current_snapshot()) less xmin, which passes through.
Found by a model reading the code against PostgreSQL's source.
"""

from rig import CONTROL, expect, main

AGE = "txid_snapshot_xmax(txid_current_snapshot()) - xmin::text::int8" if CONTROL else "age(xmin)"


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE counter AS SELECT 0 AS n")
    node = site.proxy(server, "--convoy-from", "0")
    client, merged = node.wire(), lambda: node.count('pgcarpool_reads_total{outcome="merged"')
    while merged() < 10:
        client.must("SELECT n FROM counter")
    before = merged()
    for _ in range(50):
        expect(int(client.must(f"SELECT {AGE} FROM counter")[0][0]) >= 1, "a row has an age below one")
    expect(merged() == before, "reads of a row's age share a transaction")


main(case)
