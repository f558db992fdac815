"""A database has a now() of its own in a schema ahead of pg_catalog, as is done to freeze or shift time in test and staging systems.
Directly an insert, a default and an update store what that returns. Through a node they store the real time.

Who meets it: plain use of an uncommon set-up; one client is enough. 26056ac is right.
Control: the function has another name.
"""

from rig import CONTROL, main, same

NOW = "today" if CONTROL else "now"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE SCHEMA frozen",
        f"CREATE FUNCTION frozen.{NOW}() RETURNS timestamptz STABLE RETURN timestamptz '2001-02-03 04:05:06+00'",
        f"CREATE TABLE invoice (id int PRIMARY KEY, created timestamptz DEFAULT frozen.{NOW}(), paid timestamptz)",
        "ALTER DATABASE postgres SET search_path = frozen, pg_catalog, public",
    )
    node = site.proxy(server)

    def times(endpoint, key):
        client = endpoint.wire()
        client.must(f"INSERT INTO invoice (id) VALUES ({key})")
        client.must(f"UPDATE invoice SET paid = {NOW}() WHERE id = {key}")
        return client.must(f"SELECT created, paid FROM invoice WHERE id = {key}")

    same(times(server, 1), times(node, 2), "the stored times")


main(case)
