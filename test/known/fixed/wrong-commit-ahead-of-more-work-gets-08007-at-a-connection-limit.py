"""A query skips a row, commits and goes on, though its role is at its `CONNECTION LIMIT`.

Control: there is no limit.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1); GRANT ALL ON t TO PUBLIC")
    server.sql(f"CREATE ROLE app LOGIN CONNECTION LIMIT {-1 if CONTROL else 1}")
    client = site.proxy(server).wire(user="app")
    reply = client.query("BEGIN; INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING; COMMIT; BEGIN; TABLE t")
    expect(reply.ok, f"the commit gave {reply!r}")


main(case)
