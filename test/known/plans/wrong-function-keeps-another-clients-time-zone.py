"""A PL/pgSQL function has a time with no zone, or 'now': a new client gets the value as read for the client that called it first.

Control: only the second client calls the function.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        """CREATE FUNCTION deadline(OUT due timestamptz, OUT asked timestamptz) LANGUAGE plpgsql AS
        $$BEGIN due := '2024-01-01 12:00'; asked := 'now'; END$$"""
    )

    def play(endpoint):
        first = endpoint.wire(TimeZone="UTC")
        for _ in range(3):
            first.must("SELECT 2" if CONTROL else "SELECT deadline()")
            time.sleep(0.1)  # so that the next statement finds the same backend free
        before = server.value("SELECT now()")
        second = endpoint.wire(TimeZone="Asia/Tokyo")
        time.sleep(0.1)
        return second.must(f"SELECT due, asked >= '{before}' FROM deadline()")

    direct = play(server)
    if direct != [("2024-01-01 12:00:00+09", "t")]:
        raise RuntimeError(direct)
    same(direct, play(site.proxy(server)), "the deadline, and whether 'now' is after the client's login")


main(case)
