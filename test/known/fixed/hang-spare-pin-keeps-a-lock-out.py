"""The caller of a function that builds a query word by word takes no pin, so all four are left for advisory locks."""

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
