"""A client calls a SECURITY DEFINER function that makes a superuser-only setting, and another client's session is ended with 42501.

Control: the function makes a setting that anyone may make.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    name, value = ("work_mem", "8MB") if CONTROL else ("log_statement", "all")
    server.sql(
        "CREATE ROLE app LOGIN",
        f"CREATE FUNCTION debug_me() RETURNS text SECURITY DEFINER LANGUAGE sql AS $$SELECT set_config('{name}', '{value}', false)$$",
    )
    node = site.proxy(server)

    def play(endpoint):
        first, other = endpoint.wire("app"), endpoint.wire("app")
        if first.must("SELECT debug_me()") != [(value,)]:
            raise RuntimeError("the function did not make its setting")
        return other.query(f"SHOW {name}").gist, first.query(f"SHOW {name}").gist

    same(play(server), play(node), "the next statement of the other client, and of the caller")


main(case)
