"""A database has its own now() ahead of pg_catalog in search_path, the usual way to set the clock of a test or staging system. An insert
that calls it, or whose default does, gets the real time stored and returned through a node, and the function never runs.

Who meets it: plain use, in a database with such a function. 26056ac is right, since it passes users' functions through.
Control: the function has another name.
"""

from rig import CONTROL, main, same

NOW = "test_time()" if CONTROL else "now()"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE SCHEMA clock",
        f"CREATE FUNCTION clock.{NOW} RETURNS timestamptz LANGUAGE sql STABLE AS $$SELECT '2001-02-03 04:05:06+00'::timestamptz$$",
        "ALTER DATABASE postgres SET search_path = public, clock, pg_catalog",
    )
    server.sql(f"CREATE TABLE invoice (id int, created timestamptz DEFAULT {NOW}, due timestamptz)")

    def stored(endpoint):
        reply = endpoint.wire(TimeZone="UTC").execute(f"INSERT INTO invoice (id, due) VALUES ($1, {NOW} + interval '30 days') RETURNING created, due", 1)
        return reply.gist, server.sql("SET TimeZone = UTC", "DELETE FROM invoice RETURNING created, due")

    same(stored(server), stored(site.proxy(server)), "reply and stored times")


main(case)
