"""While the synchronous standby is away, a MERGE that can only update and finds no row waits for it, if it is sent in the extended protocol.
So it does as a simple query if a name in its text has "insert" in it, as `inserted_at` has.

Control: it is sent as a simple query.
"""

from rig import CONTROL, main, same

MERGE = "MERGE INTO jobs USING (SELECT 1 id) s ON s.id = jobs.id WHEN MATCHED THEN UPDATE SET done = true"


def case(site):
    server = site.postgres(synchronous_standby_names="away", autovacuum="off")
    server.sql("CREATE TABLE jobs (id int, done bool)", synchronous_commit="local")
    clients = [target.wire() for target in (server, site.proxy(server))]
    same(*((client.query if CONTROL else client.execute)(MERGE, timeout=5).gist for client in clients))


main(case)
