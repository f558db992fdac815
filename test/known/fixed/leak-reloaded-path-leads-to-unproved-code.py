"""A function has namesakes in many schemas, and a reload changes the server's search_path. What it then reaches must be proved."""

from rig import main, same, until

FUNCTION = "CREATE FUNCTION {}.f(n int) RETURNS text LANGUAGE sql AS $$SELECT {}$$"


def play(server, endpoint):
    def reload(command, path):
        server.sql(command, "SELECT pg_reload_conf()")
        assert until(lambda: server.value("SHOW search_path") == path)

    reload("ALTER SYSTEM SET search_path = s0", "s0")
    a, b = endpoint.wire(), endpoint.wire()
    a.must("SELECT f(0)")
    reload("ALTER SYSTEM SET search_path = s1", "s1")
    for n in range(12):  # the last leaves a setting
        a.must(f"SELECT f({n})")
    return [client.must("SHOW work_mem") for client in (b, a)]


def case(site):
    server = site.postgres()
    for n in range(12):
        body = "set_config('work_mem', '77MB', false) WHERE n = 11" if n == 1 else "''"
        server.sql(f"CREATE SCHEMA s{n}", FUNCTION.format(f"s{n}", body))
    same(play(server, server), play(server, site.proxy(server)))


main(case)
