"""A merged row and its default's function draw the same value from two sequences. A setval of the earlier one leaves lastval() alone."""

from rig import CONTROL, main, same


def play(server, endpoint):
    server.sql(f"SELECT setval('t_id_seq', 6), setval('numbers', {60 if CONTROL else 6})")
    client = endpoint.wire()
    client.must("INSERT INTO t (k) VALUES (1)")
    client.must("SELECT setval('numbers', 1000)")
    return client.query("SELECT lastval()").gist


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE SEQUENCE numbers",
        "CREATE FUNCTION f() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN nextval('numbers'); END$$",
        "CREATE TABLE t (number bigint DEFAULT f(), id bigserial, k int)",
    )
    node = site.proxy(server)
    for _ in range(20):  # the first rows may pass through
        same(play(server, server), play(server, node))


main(case)
