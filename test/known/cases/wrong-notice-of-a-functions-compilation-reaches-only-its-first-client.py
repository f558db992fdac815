"""A function has a name in its body that is too long. Directly each session gets a notice at its first call. Through the node only a backend's first does.

Control: the function raises the notice itself.
"""

from rig import CONTROL, main, same

BODY = "RAISE NOTICE 'hello'" if CONTROL else f"PERFORM 1 AS {'x' * 70}"


def case(site):
    server = site.postgres()
    server.sql(f"CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$BEGIN {BODY}; RETURN 1; END$$")
    node = site.proxy(server, "--max-backends", "4")
    for _ in range(8):
        same(*({notice["M"] for notice in endpoint.wire().query("SELECT f()").notices} for endpoint in (server, node)), "notices")


main(case)
