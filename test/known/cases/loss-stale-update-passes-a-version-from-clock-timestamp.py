"""A trigger sets updated_at, in milliseconds, from clock_timestamp(), as functions.md advises. Clients upsert a document, and keep the
returned time as its version. Upserts of one batch get the same version, so a stale client's guarded UPDATE overwrites a confirmed write.

Directly that cannot happen if a commit takes a millisecond: the trigger reads the clock once it has the row's lock, which the
writer before keeps until it has committed. commit_delay stands for such a disk or standby here.
Who meets it: plain use. Optimistic locking by a time in milliseconds is usual where the application's times have no more.
Control: the column keeps microseconds.
"""

import signal

from rig import CONTROL, Query, expect, main

CLIENTS, DOCUMENTS = 10, 20


def case(site):
    server = site.postgres(commit_delay=2000, commit_siblings=0)
    server.sql(
        f"CREATE TABLE document (id int PRIMARY KEY, author int, updated_at timestamptz({6 if CONTROL else 3}))",
        "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := clock_timestamp(); RETURN NEW; END'",
        "CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON document FOR EACH ROW EXECUTE FUNCTION touch()",
    )
    node = site.proxy(server)

    def overwritten(endpoint):
        """Counts the documents whose last write was replaced by a client that had not seen it."""
        server.sql("DELETE FROM document", f"INSERT INTO document SELECT generate_series(1, {DOCUMENTS})")
        clients, count = list(enumerate(endpoint.wire() for _ in range(CLIENTS))), 0
        for document in range(1, DOCUMENTS + 1):
            node.signal(signal.SIGSTOP)  # so that the rows arrive together
            for author, client in clients:
                client.send(
                    Query(f"INSERT INTO document VALUES ({document}, {author}) ON CONFLICT (id) DO UPDATE SET author = EXCLUDED.author RETURNING updated_at")
                )
            node.signal(signal.SIGCONT)
            known = [client.read().rows[0][0] for _, client in clients]
            last = int(server.value(f"SELECT author FROM document WHERE id = {document}"))
            update = f"UPDATE document SET author = $1 WHERE id = {document} AND updated_at = $2 RETURNING id"
            count += any(client.execute(update, author, known[author]).rows for author, client in clients if author != last)
        return count

    direct, proxied = overwritten(server), overwritten(node)
    assert direct == 0
    expect(proxied == 0, f"a stale update was let through for {proxied} of {DOCUMENTS} documents, and directly for none")


main(case)
