"""While the primary is down, an administrator whose role has been dropped opens the console, because a standby that cannot follow passes for current.

A failover has left one listed standby ahead of the fork, so it has replayed nothing since. An administrator leaves, and the role is dropped.
In the next outage the node lets that standby judge console logins, since its position, on the old timeline, is past the new primary's last commit.
The role has never used the console, so the 15 minutes of grace do not apply. It lasts until the new primary has written as much log.

Control: the standby is behind the fork, and does not follow either.
Found by a model testing the operator's tools.
"""

import psycopg2

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres(hba="host all leaver 127.0.0.1/32 scram-sha-256\nhost all,replication postgres 127.0.0.1/32 trust\n")
    old.sql("CREATE ROLE leaver LOGIN PASSWORD 'secret'")
    stuck, new = old.backup(standby=True), old.backup(standby=True)
    if not CONTROL:
        stuck.start()
        old.sql("CREATE TABLE only_one_standby_gets AS SELECT generate_series(1, 50000)")
    old.stop()
    new.start().promote()
    if CONTROL:
        stuck.start()
    node = site.proxy(f"postgres://postgres@{HOST}:{new.port},{HOST}:{stuck.port}/postgres?sslmode=disable", "--admin-users", "postgres,leaver", wait=False)
    until(lambda: node.ready() or "USE" in node.get("/readyz")[1], 60)
    node.console(f'USE "{HOST}:{new.port}"')

    def admitted():
        try:
            link = psycopg2.connect(host=HOST, port=node.port, user="leaver", password="secret", dbname="pgcarpool")
            link.autocommit = True
            link.cursor().execute("PAUSE")
            return True
        except psycopg2.Error:
            return False

    new.sql("DROP ROLE leaver")
    new.await_check()
    if admitted():
        raise RuntimeError("the role got in while the primary was up")
    new.stop("immediate")
    until(lambda: "standby" in node.get("/readyz")[1], 60)
    expect(not admitted(), "a role that has been dropped has sent PAUSE")


main(case)
