"""On a full node an idle client with the old password outlasts a correct purge: the password is changed and committed, and then all the role's backends are terminated.

Other roles have taken all places, so the role has no backend. Another of its clients sends a statement, and the node begins a login with the old password.
The purge falls into that login, and finds nothing to terminate. The new backend then vouches for every client with the old password.
Here a relay holds the login's last message for that moment. Under a load with 6 backends for 6 roles, and no relay, 1 purge of 111 was outlasted, for half a second; that one was not traced.

Who meets it: an ordinary operation, rarely, on a node with more roles than backends.
Control: the other client's statement comes just after the purge.
"""

import threading

import psycopg

from rig import CONTROL, expect, main, until

OTHERS = [f"other{i}" for i in range(8)]


def case(site):
    server = site.postgres(hba="host all app all scram-sha-256\nhost all all all trust\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'old'", *(f"CREATE ROLE {role} LOGIN" for role in OTHERS))
    link = site.relay(server)
    node = site.proxy(link, "--max-backends", 6)

    def works(action):
        try:
            return bool(action())
        except psycopg.OperationalError:
            return False

    intruder, worker = (psycopg.connect(node.url("app", password="old"), autocommit=True) for _ in range(2))
    intruder.execute("SELECT 2")
    others = [node.wire(role) for role in OTHERS]

    def crowded_out():
        for other in others:
            other.must("SELECT 2")
        return not server.sql("SELECT FROM pg_stat_activity WHERE usename = 'app'")

    if not until(crowded_out, 30):
        raise RuntimeError("the role has kept a backend")

    proving, purged = threading.Event(), threading.Event()

    def hold_the_proof(direction, data):
        if direction == "up" and b",p=" in data:
            proving.set()
            purged.wait()
        return True

    link.inspect = hold_the_proof
    statement = threading.Thread(target=works, args=(lambda: worker.execute("SELECT 2"),))
    if not CONTROL:
        statement.start()
        if not proving.wait(20):
            raise RuntimeError("the node has begun no login")
    server.sql("ALTER ROLE app PASSWORD 'new'", "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
    purged.set()
    if CONTROL:
        statement.start()
    statement.join()
    for other in others:
        other.close()
    if not until(lambda: works(lambda: psycopg.connect(node.url("app", password="new"))), 10, 0.2):
        raise RuntimeError("the new password does not work")
    expect(not works(lambda: intruder.execute("SELECT current_user")), "the idle client with the old password still runs statements")


main(case)
