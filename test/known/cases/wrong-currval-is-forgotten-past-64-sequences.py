"""A connection that has drawn from more than 64 sequences loses currval() of the earlier ones, with no dynamic SQL, no DDL and no fault.

A seed script inserts a row into each of 100 tables, and then refers to them by currval(). Directly all are answered. Through a node the first call is right,
and 35 of the others fail with 55000. One transaction that inserts into more than 64 tables loses some too.

Who meets it: plain use: a seed or import script, or a long-lived connection of a large application.
Control: the connection draws from 60 sequences.
"""

from rig import CONTROL, main, same

TABLES = 60 if CONTROL else 100


def case(site):
    server = site.postgres()
    server.sql(*(f"CREATE TABLE t{n} (id serial, name text)" for n in range(100)))
    node = site.proxy(server)

    def failures(endpoint):
        client = endpoint.wire()
        for n in range(TABLES):
            client.must(f"INSERT INTO t{n} (name) VALUES ('first')")
        codes = [client.query(f"SELECT currval('t{n}_id_seq')").code for n in range(TABLES)]
        return {code: codes.count(code) for code in codes if code}

    same(failures(server), failures(node), f"errors among {TABLES} calls of currval")


main(case)
