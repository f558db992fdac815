"""Before PostgreSQL 18, a pipeline without a BEGIN that ends in PREPARE TRANSACTION commits. It was answered before that was durable.

Control: the pipeline ends in COMMIT, which gives the same warning.
Found by a model testing transactions and PostgreSQL 19.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, Skip, expect, main, until

END = "COMMIT" if CONTROL else "PREPARE TRANSACTION 'x'"


def case(site):
    if site.version >= 18:
        raise Skip("from 18 on a pipeline is a block, and is prepared")
    server = site.postgres(max_prepared_transactions=2)
    server.sql("CREATE TABLE t (k int)", "ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()")
    assert until(lambda: server.value("SHOW synchronous_standby_names") == "away")
    client = site.proxy(server).wire()
    client.must("SET synchronous_commit = off")
    reply = client.send(Parse("INSERT INTO t VALUES (1)"), Bind(), Execute(), Parse(END), Bind(), Execute(), SYNC).read(timeout=4)
    assert server.value("SELECT count(*) FROM t") == "1"
    expect(not reply.ok, f"the row is committed and answered ({reply}), though no standby has it")


main(case)
