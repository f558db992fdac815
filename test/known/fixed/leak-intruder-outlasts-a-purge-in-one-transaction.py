"""An idle client with the old password stays for good, although the operator has changed the password and terminated all the role's backends.

The operator does both in one transaction: by one `psql -c`, a DO block, or a tool that wraps its script. Before that commits, another client of the role sends
a statement, and the node opens a backend with the old password. That backend then vouches for everyone who had that password.
On a busy role, `ALTER ROLE ..; SELECT pg_terminate_backend(pid, 5000) ..` in one query is enough, 3 times of 3. Terminating first and changing the
password next has the same gap. Directly the idle session is ended; it could only have come back by logging in during that moment.

Who meets it: an ordinary operation.
Control: the change is committed before the backends are terminated.
"""

import psycopg

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE one LOGIN PASSWORD 'old'", "CREATE ROLE two LOGIN PASSWORD 'old'")
    node = site.proxy(server)

    def works(action):
        try:
            return bool(action())
        except psycopg.OperationalError:
            return False

    def intruder_stays(endpoint, role):
        intruder, worker = (psycopg.connect(endpoint.url(role, password="old"), autocommit=True) for _ in range(2))
        intruder.execute("SELECT 2")
        operator = server.wire()
        operator.must("BEGIN")
        operator.must(f"ALTER ROLE {role} PASSWORD 'new'")
        if CONTROL:
            operator.must("COMMIT")
        operator.must(f"SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = '{role}'")
        works(lambda: worker.execute("SELECT 2"))
        operator.must("COMMIT")
        if not until(lambda: works(lambda: psycopg.connect(endpoint.url(role, password="new"))), 10, 0.2):
            raise RuntimeError("the new password does not work")
        return works(lambda: intruder.execute("SELECT current_user"))

    same(intruder_stays(server, "one"), intruder_stays(node, "two"), "the idle client with the old password still runs statements")


main(case)
