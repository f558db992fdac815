"""A client that has used pg_trgm and SET one of its settings loses the library on its next backend, and can get other rows.

It calls similarity() and sets pg_trgm.similarity_threshold = 0.9. Then another client holds its backend. SHOW of another pg_trgm setting
gives 42704. A bad value (90) is accepted where the server refuses it, and replaces the good one, so 'word' % 'words' is true and not false.

Who meets it: plain use, by whoever tunes pg_trgm.
Control: nobody takes the client's backend.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE EXTENSION pg_trgm")

    def play(endpoint):
        client, others = endpoint.wire(), [endpoint.wire() for _ in range(0 if CONTROL else 8)]
        for other in others:  # as the connections of one pool do
            other.must("SET pg_trgm.similarity_threshold = 0.9")
        client.must("SELECT similarity('a', 'b')")
        client.must("SET pg_trgm.similarity_threshold = 0.9")
        client.must(";")  # answered once the backend is free again
        for other in others:
            other.must("BEGIN; SELECT 2")
        steps = "SHOW pg_trgm.word_similarity_threshold", "SET pg_trgm.similarity_threshold = 90", "SELECT 'word' % 'words'"
        return [reply.code or reply.rows for reply in map(client.query, steps)]

    same(play(server), play(site.proxy(server)))


main(case)
