"""A prepared insert has a literal time. Its plan is ended by a GRANT, a dropped index or a dropped schema, and its client changes the zone.
Directly the literal is then read in the new zone. Through a node it keeps the old one, and another time is stored. Without that DDL a direct
session keeps the old zone too, so an application can hardly rely on either.

Who meets it: a client that changes its zone between two uses of a prepared statement with a literal time, beside such DDL.
Control: the plan is ended by ANALYZE.
Cause: the look in outdated.go (internal/session) sees maintenance since the last use, but changes of the catalog only since the settings changed, and no row that has gone.
Fix to consider: read such a statement anew whenever the settings differ from its Parse and the node cannot show that its plan has lasted; or give 0A000.
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, main, same

CHANGES = ["INSERT INTO t VALUES (0); ANALYZE t"] if CONTROL else ["GRANT SELECT ON t TO other", "DROP INDEX i", "DROP SCHEMA spare"]


def stored(server, endpoint, change):
    server.sql("REVOKE ALL ON t FROM other; CREATE INDEX IF NOT EXISTS i ON t (n); CREATE SCHEMA IF NOT EXISTS spare")
    time.sleep(0.6)
    client = endpoint.wire()
    prepare = "PREPARE p AS INSERT INTO t SELECT extract(epoch FROM '2020-01-02'::timestamptz) RETURNING n"
    client.must(prepare)
    client.must("EXECUTE p")
    server.sql(change)
    client.must("SET timezone = 'Asia/Tokyo'")
    if (reply := client.query("EXECUTE p")).code == "0A000":  # a clear refusal would do: prepare it again
        client.query("DEALLOCATE p")
        client.must(prepare)
        reply = client.query("EXECUTE p")
    assert reply.ok, reply
    return reply.rows[0][0]


def case(site):
    server = site.postgres(fsync="off", autovacuum="off", timezone="UTC")
    server.sql("CREATE TABLE t (n int); CREATE ROLE other")
    same(*({change: stored(server, endpoint, change) for change in CHANGES} for endpoint in (server, site.proxy(server))), "the time that is stored")


main(case)
