"""SELECT currval(unnest(ARRAY['a', 'b'])) fails with 42804, "argument of CASE/WHEN must not return a set".

Who meets it: plain use, of a rare form.
Control: unnest is in FROM.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, a, b):
        server.sql(f"CREATE SEQUENCE {a}; CREATE SEQUENCE {b}")
        client, names = endpoint.wire(), f"unnest(ARRAY['{a}', '{b}'])"
        client.must(f"SELECT nextval('{a}'), nextval('{b}')")
        return client.query(f"SELECT currval(s) FROM {names} s" if CONTROL else f"SELECT currval({names})").gist

    same(play(server, "a", "b"), play(site.proxy(server), "c", "d"))


main(case)
