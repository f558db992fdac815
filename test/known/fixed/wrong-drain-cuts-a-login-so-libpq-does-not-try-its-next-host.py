"""A client lists two nodes in its connection string, as operation.md advises. The first is drained during its login, and connect() fails although the second is up.

It gets a bare close, after which libpq tries no other host. That is a race, so this tries six drains.

Who meets it: an ordinary rolling restart, with PHP or other short-lived connections.
Control: the node has ended before the client connects.
"""

import signal

import psycopg2

from rig import CONTROL, HOST, main, same, until


def login(site, first, second, stop, stopped):
    link = site.relay(first)

    def stop_in_the_login(direction, data):
        if direction == "up" and b"user\0app" in data:
            first.sql("SELECT 1")  # so the earlier connection has been accepted too
            stop()
            until(stopped, 0.3)
        return True

    link.inspect = stop_in_the_login
    if CONTROL:
        stop()
        until(stopped)
    ports = f"{(first if CONTROL else link).port},{second.port}"
    try:
        psycopg2.connect(host=f"{HOST},{HOST}", port=ports, user="app", password="secret", dbname="postgres", sslmode="disable").close()
    except psycopg2.OperationalError as error:
        return str(error).split("failed: ")[-1].splitlines()[0]
    return "connected"


def case(site):
    server = site.postgres(hba="host all,replication postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'secret'")
    other = server.backup().start()
    direct = login(site, other, server, lambda: other.program("pg_ctl", "stop", "-W", "-m", "smart", "-D", other.data), lambda: "is shut down" in other.log())
    second = site.proxy(server)
    for _ in range(6):
        first = site.proxy(server)
        same(direct, login(site, first, second, lambda first=first: first.signal(signal.SIGTERM), lambda first=first: not first.alive()), "the login")


main(case)
