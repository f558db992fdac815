"""With two nodes and any CONNECTION LIMIT, clients whose password was rotated lose their backends after 3 idle seconds, and cannot get them back.

Six clients have run six transactions at once. The password changes, or their token expires. After a lull of seconds only two transactions can be open;
the third waits for backend-wait and fails. The role uses about 10 of its 150 connections, and the other node wants none.

Who meets it: rotation or tokens, with a generous limit on the role or database. A REGRESSION: 30c8bcd7 and f9b920d keep them for backend-idle.
Control: the role has no limit.
"""

import time

import psycopg2

from rig import CONTROL, Bug, main


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql(f"CREATE ROLE app LOGIN PASSWORD 'old' CONNECTION LIMIT {-1 if CONTROL else 150}", "CREATE TABLE t (v int)", "GRANT ALL ON t TO app")
    node, _ = (site.proxy(server, "--backend-wait", "30s", env={"XDG_STATE_HOME": f"{site.dir}/{name}"}) for name in "ab")
    clients = [psycopg2.connect(node.url("app", password="old")) for _ in range(6)]

    def work():
        for client in clients:
            client.cursor().execute("INSERT INTO t VALUES (1)")
        for client in clients:
            client.commit()

    work()
    server.sql("ALTER ROLE app PASSWORD 'new'")
    time.sleep(6)
    try:
        work()
    except psycopg2.Error as error:
        raise Bug(f"{error.pgcode}: {error}") from None


main(case)
