"""After ALTER TEXT SEARCH CONFIGURATION, merged reads of a view that searches for a constant find nothing, also for new clients.

    CREATE VIEW about_cats AS SELECT id FROM posts WHERE to_tsvector('site', body) @@ to_tsquery('site', 'cats')

The configuration gets a stemmer. Directly the next simple query finds the posts with "cat" and "cats". Through a busy node the
same query finds none at all, with no error, for as long as the convoys go on: the documents are now stemmed, and the search word is not.

Control: the same search is spelled in the query itself. Its reads are still merged.
Found by a model reading the code against PostgreSQL's source.
"""

import time

from rig import CONTROL, Query, expect, main, until

SEARCH = "SELECT id FROM posts WHERE to_tsvector('site', body) @@ to_tsquery('site', 'cats')"
READ = (SEARCH if CONTROL else "SELECT id FROM about_cats") + " ORDER BY id"


def read(clients, seconds):
    answers, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        for client in clients:
            client.send(Query(READ))
        answers += [client.read().gist for client in clients]
    return answers


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql(
        "CREATE TEXT SEARCH CONFIGURATION site (COPY = simple)",
        "CREATE TABLE posts (id int, body text)",
        "INSERT INTO posts VALUES (1, 'a cat'), (2, 'two cats'), (3, 'a dog')",
        f"CREATE VIEW about_cats AS {SEARCH}",
    )
    node = site.proxy(server, "--convoy-from=0")
    clients = [node.wire() for _ in range(8)]
    read(clients, 2)
    server.sql("ALTER TEXT SEARCH CONFIGURATION site ALTER MAPPING FOR asciiword WITH english_stem")
    right = server.wire().query(READ).gist
    assert right[0] == [("1",), ("2",)]
    answers = read([node.wire() for _ in range(8)], 1)

    def merges():  # the search may pass through, but this crowd's ordinary reads must merge
        for client in clients:
            client.send(Query("SELECT body FROM posts WHERE id = 1"))
        assert all(client.read().ok for client in clients)
        return node.count('pgcarpool_reads_total{outcome="merged"')

    assert until(merges, 60), "no read was merged"
    wrong = [answer for answer in answers if answer != right]
    expect(not wrong, f"{len(wrong)} of {len(answers)} reads by new clients got {wrong and wrong[-1]}; directly {right}")


main(case)
