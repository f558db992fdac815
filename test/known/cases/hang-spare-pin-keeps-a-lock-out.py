"""Callers of a function that builds a query word by word keep up to a quarter of the pins until they leave; once the rest are taken, an advisory lock or a temporary table gets 53300.

They can also fill a CONNECTION LIMIT that many nodes share, or that the role may not read. Control: the query begins as one literal.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    start = "q := 'SELECT count(*)'" if CONTROL else "q := 'SELECT'; q := q || ' count(*)'"
    server.sql(f"CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$DECLARE q text; n int; BEGIN {start}; EXECUTE q INTO n; RETURN n; END$$")
    proxy = site.proxy(server, "--max-backends", "10", "--backend-wait", "3s")  # which allows four pins
    caller, *holders = (proxy.wire() for _ in range(5))
    caller.must("SELECT total()")
    for holder in holders:
        reply = holder.query("SELECT pg_advisory_lock_shared(1)")
        expect(reply.ok, f"one of four locks: {reply}")


main(case)
