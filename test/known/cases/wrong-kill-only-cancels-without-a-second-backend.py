"""If the proxy's role may not signal a client's, and that role is at its CONNECTION LIMIT, KILL only cancels; a block that catches `query_canceled` then commits.

Control: the role has no limit.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE carpool LOGIN", f"CREATE ROLE app LOGIN CONNECTION LIMIT {-1 if CONTROL else 1}")
    server.sql("CREATE TABLE history (n int)", "GRANT ALL ON history TO app")
    node = site.proxy(server.url("carpool"))
    client = node.wire(user="app")
    client.send(Query("DO $$BEGIN BEGIN PERFORM pg_sleep(20); EXCEPTION WHEN query_canceled THEN NULL; END; INSERT INTO history VALUES (1); END$$"))
    if not until(lambda: server.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")):
        raise RuntimeError("the block did not start")
    node.sql(f"KILL {int.from_bytes(client.key[:4], 'big')}", user="carpool", database="pgcarpool")
    client.read()
    expect(server.value("SELECT count(*) FROM history") == "0", "the killed client's row is stored")


main(case)
