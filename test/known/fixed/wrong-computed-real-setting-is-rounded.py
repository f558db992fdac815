"""A setting that is given a computed real number keeps all its digits."""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE EXTENSION pg_trgm")
    value = "'0.5000004'" if CONTROL else "(0.5 + 0.0000004)::text"

    def play(endpoint):
        client = endpoint.wire()
        client.must(f"SELECT similarity('a', 'b'), set_config('pg_trgm.similarity_threshold', {value}, false)")
        return client.query("SELECT similarity('cart', 'cartel'), 'cart' % 'cartel'").gist

    same(play(server), play(site.proxy(server)))


main(case)
