"""A domain's check searches for constant words. After ALTER TEXT SEARCH CONFIGURATION, new clients' values were still checked against the old ones.

Control: the configuration is changed before the first clients.
Found by the model that fixed the plans that held a text search.
"""

from rig import CONTROL, main, same

ALTER = "ALTER TEXT SEARCH CONFIGURATION site ALTER MAPPING FOR asciiword WITH english_stem"
SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TEXT SEARCH CONFIGURATION site (COPY = simple);
CREATE DOMAIN stem AS text CHECK (VALUE = ANY (tsvector_to_array(to_tsvector('site', 'cats')))); CREATE TABLE words (word stem)"""


def codes(server, endpoint):
    def visit():
        client = endpoint.wire()
        found = [client.execute(sql, word).code for sql in ("INSERT INTO words VALUES ($1)", "SELECT $1::text::stem") for word in ("cat", "cats")]
        client.must(";")  # answered once the backend is free again
        client.close()
        return found

    server.sql(SCHEMA, ALTER if CONTROL else ";")
    for _ in range(6):
        visit()
    server.sql(ALTER)
    return [visit() for _ in range(3)]


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    same(codes(server, server), codes(server, site.proxy(server)), "the errors of new clients")


main(case)
