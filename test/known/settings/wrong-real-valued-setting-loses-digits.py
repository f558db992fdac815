"""A client sets pg_trgm.similarity_threshold to 0.3333334, and once it has changed backends its search finds a row that it should not.

Control: the threshold has six digits.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE EXTENSION pg_trgm")
    if server.value("SELECT similarity('cat', 'car')") != "0.33333334":
        raise RuntimeError("the similarity is not a third")
    node = site.proxy(server)

    def play(endpoint):
        client, other = endpoint.wire(), endpoint.wire(options="-c pg_trgm.similarity_threshold=0.5")
        client.must(f"SELECT similarity('a', 'b'); SET pg_trgm.similarity_threshold = {0.333334 if CONTROL else 0.3333334}")
        other.must("BEGIN; SELECT 2")  # takes the backend that the client had
        return client.must("SELECT 'cat' % 'car'")

    same(play(server), play(node), "whether 'cat' is similar to 'car'")


main(case)
