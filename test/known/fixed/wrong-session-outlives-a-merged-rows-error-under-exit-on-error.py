"""Under `exit_on_error`, a script goes on behind an insert that has failed in a batch, and stores later rows. Directly its session ends there.

Control: the setting is off.
"""

from rig import CONTROL, Query, main, same

VALUE = "off" if CONTROL else "on"
WAYS = (  # the role, its startup parameters, and its first query
    ("postgres", {"exit_on_error": VALUE}, ";"),
    ("postgres", {}, f"SET exit_on_error = {VALUE}"),
    ("strict", {}, ";"),
    ("strict", {}, "SET exit_on_error = off"),
    ("postgres", {}, "SET exit_on_error = on; COMMIT; RESET exit_on_error"),
)


def case(site):
    server = site.postgres()
    server.sql(f"CREATE TABLE t (n int CHECK (n > 0)); CREATE ROLE strict LOGIN SUPERUSER; ALTER ROLE strict SET exit_on_error = {VALUE}")

    def play(endpoint, role, startup, first):
        client = endpoint.wire(user=role, **startup)
        for sql in first, "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)":
            client.must(sql)
        client.send(Query("INSERT INTO t VALUES (-1)"), Query("INSERT INTO t VALUES (3)"))
        return client.read().code, client.read().ok

    node = site.proxy(server)
    same([play(server, *way) for way in WAYS], [play(node, *way) for way in WAYS])


main(case)
