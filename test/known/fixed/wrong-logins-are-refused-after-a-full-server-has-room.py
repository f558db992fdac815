"""Logins through a node work again once a server at `max_connections` has a few free places."""

import contextlib

import psycopg

from rig import CONTROL, Refused, expect, main, until

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    server = site.postgres(max_connections=30, superuser_reserved_connections=3, hba=HBA)
    roles = [f"role{n}" for n in range(4)]
    server.sql(*(f"CREATE ROLE {role} LOGIN PASSWORD 'pw'" for role in [*roles, "app"]))
    node = site.proxy(server)
    _clients = [psycopg.connect(node.url(role, password="pw")) for role in roles]
    direct = []

    def holds_its_share():
        gauges = dict(line.rsplit(" ", 1) for line in node.get("/metrics")[1].splitlines() if line)
        return float(gauges["pgcarpool_backend_budget"]) <= float(gauges["pgcarpool_backends"])

    def fill():
        with contextlib.suppress(Refused):
            while True:
                direct.append(server.wire())
        return holds_its_share()

    def logs_in(target):
        try:
            psycopg.connect(target.url("app", password="pw")).close()
        except psycopg.OperationalError as error:
            if not any(words in str(error) for words in ("too many clients", "connection slots", "became free")):  # all are 53300
                raise
            return False
        return True

    assert until(fill, 30), "the node did not see that the server is full"
    assert not logs_in(node), "a login worked on the full server"
    assert until(holds_its_share, 30), "the node did not give up the place that it lost"
    for client in direct if CONTROL else direct[:4]:
        client.close()
    works = until(lambda: logs_in(node), 30, step=0.5)
    assert works or until(lambda: logs_in(server)), "the server has no place"
    expect(works, "logins through the node were refused for 30 s, and a direct one works")


main(case)
