"""One statement sends 100 MB of notifications. A listener that reads them later than another of its role is ended with 53200. Directly both get all.

Control: 20 MB.
"""

from rig import CONTROL, main, same

ROWS = 3_000 if CONTROL else 15_000


def heard(server, endpoint):
    listeners = [endpoint.wire(), endpoint.wire()]
    for listener in listeners:
        listener.must("LISTEN changes")
    server.sql(f"SELECT count(pg_notify('changes', lpad(i::text, 7000))) FROM generate_series(1, {ROWS}) i")
    whole = [all(listener.read("A").end == "A" for _ in range(ROWS)) for listener in listeners]
    for listener in listeners:
        listener.close()
    return whole


def case(site):
    server = site.postgres()
    same(heard(server, server), heard(server, site.proxy(server)), "who got all")


main(case)
