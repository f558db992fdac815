"""A COMMIT under `SET LOCAL ROLE` succeeds after `pg_lock_status` has been revoked from PUBLIC.

Control: it is revoked before the node starts.
"""

from rig import CONTROL, main, same

REVOKE = "REVOKE EXECUTE ON FUNCTION pg_lock_status FROM PUBLIC; GRANT EXECUTE ON FUNCTION pg_lock_status TO app"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE web; CREATE ROLE app LOGIN IN ROLE web; CREATE TABLE history (n int); GRANT ALL ON history TO web")
    if CONTROL:
        server.sql(REVOKE)
    clients = [target.wire(user="app") for target in (server, site.proxy(server))]
    for client in clients:
        for query in "BEGIN", "SET LOCAL ROLE web", "INSERT INTO history VALUES (1)":
            client.must(query)
    server.sql(REVOKE)
    same(*(client.query("COMMIT").gist for client in clients))


main(case)
